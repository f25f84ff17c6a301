#pragma once

#include <functional>
#include <map>

#include "compute/schedule/indexes.h"
#include "compute/schedule/link.h"

namespace tine::schedule {

// Which of one fork's children to send scouts for. A few come first, as a sample. Only if that shows them to be in the
// wrong order or the wrong place do the rest follow, in batches, and a bounded way ahead of those that have been lent.
// See journal/scouting.md.
class Scouting {
 public:
  static constexpr std::uint32_t kFewestChildren = 32;
  // Children are sorted only among so many neighbours, since results must wait to be joined in order.
  static constexpr std::uint32_t kWindow = 4096;

  enum class Stage : std::uint8_t {
    kNotBegun,
    kSampling,
    kSorting,
    kInOrder,  // The sample showed that there is nothing to gain.
    kBlind,    // The scouts found too little, or gave up.
  };
  struct Sighting {
    std::uint32_t index = 0;
    FirstTouch touch;
  };
  // Whether a child would run elsewhere than its data is.
  using IsMisplaced = std::function<bool(const Sighting&)>;

  // `pending` is the fork's own set.
  Scouting(Link& link, std::shared_ptr<const ForkSpec> fork, const Indexes& pending)
      : link_(link), fork_(std::move(fork)), pending_(pending) {}

  void Begin();
  // Returns the pending children that may now be placed, if it is sorting.
  std::vector<Sighting> OnScouted(const ScoutChildren& order, std::span<const FirstTouch> touches,
                                  const IsMisplaced& is_misplaced);
  // The child is no longer pending.
  void OnGone(std::uint32_t index);
  // Gives up if the scouts have been silent for long.
  void Tick();
  void GiveUp();

  Stage stage() const { return stage_; }
  // Whether the sample's addresses neither rose nor fell with the children's indexes.
  bool is_scattered() const { return is_scattered_; }
  // Whether it has begun sorting, though it may have given up since.
  bool has_sorted() const { return has_sorted_; }
  bool is_under_way() const { return !orders_.empty(); }
  // Pending children that are to wait for their scouts.
  const Indexes& unseen() const { return unseen_; }

 private:
  void SendSample();
  void OnSample(std::span<const Sighting> found, std::size_t asked, const IsMisplaced& is_misplaced);
  void SendBatches();
  void Send(std::vector<std::uint32_t> indexes);

  Link& link_;
  std::shared_ptr<const ForkSpec> fork_;
  const Indexes& pending_;
  Stage stage_ = Stage::kNotBegun;
  Distractions distractions_;
  bool is_scattered_ = false;
  bool has_sorted_ = false;
  std::set<std::uint64_t> orders_;  // The serials of those that are out.
  Time heard_{};
  Indexes unseen_;
  Indexes unasked_;         // Of those.
  std::int64_t ahead_ = 0;  // About how many have been asked for, and are still pending.
};

}  // namespace tine::schedule
