#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "cluster/catalog/run_entry.h"

namespace tine {

// Tells the copies that a holder has lost from those that it has only not proved since it restarted. In etcd they look
// alike, and proving them all takes as long as reading its disk. So it is first asked whether it has each part's root,
// which takes one look in its index. The answers prove nothing: they only decide what is repaired first. Not
// thread-safe.
class Inventory {
 public:
  struct Question {
    Member holder;
    std::vector<Hash> roots;
  };

  // Of one part's copies. The lesser is the nearer to being lost.
  struct Estimate {
    // Those that are proved, or whose holders say that they have the root, or have not been away for long.
    std::size_t likely = kCopies;
    std::size_t possible = kCopies;  // All but those that are known to be gone or damaged.
    auto operator<=>(const Estimate&) const = default;
  };

  // For each run of a listing that needs repair.
  void Note(const RunEntry& entry, const ClusterView& view);
  // Ends that listing, and forgets what it did not have. Each question is to end with OnAnswer.
  std::vector<Question> TakeQuestions();
  void OnAnswer(const Question& question, const Result<std::vector<Hash>>& lacking);

  bool IsAsking(NodeId node) const;
  // No more than three count. `lost` is as for NeedsRepair.
  Estimate EstimateOf(const Part& part, const ClusterView& view, const std::set<NodeId>& lost) const;

 private:
  enum class Finding : std::uint8_t { kNone, kHasIt, kLacksIt };
  struct Root {
    Finding finding = Finding::kNone;
    bool is_noted = true;
  };
  struct Holder {
    etcd::Incarnation incarnation{};
    std::unordered_map<Hash, Root> roots;
    bool is_being_asked = false;
  };

  Finding FindingOf(const Hash& root, const Member& member, const ClusterView& view,
                    const std::set<NodeId>& lost) const;

  std::map<NodeId, Holder> holders_;
};

}  // namespace tine
