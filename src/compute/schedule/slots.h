#pragma once

#include <map>

#include "compute/schedule/run.h"
#include "compute/schedule/shares.h"

namespace tine::schedule {

// Decides which of a node's runs gets each slot that comes free, and which may run beside the slots when none does.
class Slots {
 public:
  Slots(Node& node, Shares& shares) : node_(node), shares_(shares) {}

  // The run must be removed before it is destroyed.
  void Add(Run& run);
  void Remove(const Run& run);

  void Fill();
  void Tick();

 private:
  struct Contender {
    Run& run;
    std::uint64_t arrival = 0;
    Duration usage{};
    std::optional<Time> boosted_since;

    bool HasHeadStart() const;
  };

  auto StandingOf(const Contender& contender) const;
  template <class Predicate>
  Contender* MostDeserving(Predicate eligible);
  Contender* Choose();
  bool IsPressing(const Effort& next) const;
  bool MayStartExtra(const Contender& contender) const;
  void TellWork();
  void Charge();
  void BoostIfStalled();

  Node& node_;
  Shares& shares_;
  std::map<RunId, Contender> contenders_;
  std::vector<Contender*> boosted_;
  Contender* chosen_ = nullptr;
  Time chosen_at_{};
  Time charged_{};
  Time work_told_{};
  Time last_free_slot_{};
  Time last_boost_{};
  Time looked_for_starved_{};
};

}  // namespace tine::schedule
