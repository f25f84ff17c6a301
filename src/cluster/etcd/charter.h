// When an etcd member may use the log on its disk. Raft is safe only if no member forgets what it voted for or
// accepted, and etcd cannot tell by itself that its disk is empty or old. So the nodes that run members each keep a
// charter beside the log, and show it to one another. There is no I/O here. journal/etcd-membership.md has the
// reasoning.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/fields.h"
#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

// How far a member's disk has come. It is synced before anyone sees it, so a disk that is behind its own stamp is old.
struct Stamp {
  std::uint64_t rejoinings = 0;
  std::uint64_t beats = 0;
  TINE_FIELDS(rejoinings, beats)
  auto operator<=>(const Stamp&) const = default;
};

// Which history a log belongs to.
struct Lineage {
  std::vector<std::uint64_t> founders;  // The nonce of each member, when all were empty.
  std::uint64_t restorations = 0;       // Rises with each. 0: there has been none.
  TINE_FIELDS(founders, restorations)
  bool operator==(const Lineage&) const = default;
};

struct Charter {
  enum class Phase : std::uint8_t {
    kEmpty,     // It has no log that it may use.
    kFounding,  // It is a founder, and has not yet made its log.
    kMember,    // It has a log.
    kLast = kMember,
  };

  Phase phase = Phase::kEmpty;
  std::uint64_t nonce = 0;  // Drawn afresh each time it becomes empty, so that no founder can be a founder twice.
  Lineage lineage;
  std::vector<Stamp> stamps;      // The latest that it knows of for each member, itself included.
  Revision revision = 0;          // The latest that it is known to have applied. 0: it has not voted with this log.
  bool lacks_two_voters = false;  // Two seats have no vote, or are about to lose it. Saved before that is so.
  // It has seen seven voters, and six or more ever since; so each later commit is on four disks. Likewise unset first.
  bool can_spare_one = false;
  TINE_FIELDS(phase, nonce, lineage, stamps, revision, lacks_two_voters)
  TINE_ADDED_FIELDS(can_spare_one)
  bool operator==(const Charter&) const = default;

  static Charter Empty(std::size_t members, std::uint64_t nonce);
  // Keeps the later of each two stamps, if they can be compared. Those from before etcd was started over cannot: it may
  // have been started from an old disk.
  void LearnStamps(const Charter& other);
  bool has_log() const { return phase == Phase::kMember; }
  // It has no other seat, or the administrator has had it start over with no log.
  bool founds_alone() const { return phase == Phase::kFounding && (stamps.size() == 1 || lineage.restorations > 0); }
};

// The charters of the members that have been heard from lately, by position, with one's own.
class Council {
 public:
  enum class Step {
    kWait,
    kForget,  // Stop, and become empty: our log is old, or of another history.
    kFound,   // Take Founding().
    kRejoin,  // Have the others replace our old self with a learner, then take Rejoined().
    kRun,     // Run etcd, once it is cleared to. See restart_rule.h.
  };

  // `holds_out`: ours does not give way to an earlier history of other founders, however many have that one.
  Council(std::size_t self, std::vector<std::optional<Charter>> charters, bool holds_out = false)
      : self_(self), charters_(std::move(charters)), holds_out_(holds_out) {}

  Step NextStep() const;

  Charter Founding() const;
  Charter Rejoined() const;
  // Ours, with the latest stamps that we have heard of for the others.
  Charter Informed() const;
  bool AnyHasLog() const { return own().has_log() || OthersHaveLog(); }
  bool OthersHaveLog() const;
  // Ours, for starting over if the administrator says to; as a lone founder, if we have no log. Of two that do so
  // unknown to each other, the one with the later `now_us` prevails.
  Charter Restoring(std::uint64_t now_us) const;

 private:
  const Charter& own() const { return *charters_[self_]; }
  std::size_t Count(const auto& test) const;
  bool Most(const auto& test) const { return 2 * Count(test) > charters_.size(); }
  bool IsOutdated() const;
  const Charter* Invitation() const;
  const Charter* Elder() const;
  Charter WithKnownStamps(Charter charter) const;

  std::size_t self_;
  std::vector<std::optional<Charter>> charters_;
  bool holds_out_;
};

}  // namespace tine::etcd
