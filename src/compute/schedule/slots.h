#pragma once

#include <map>

#include "compute/schedule/run.h"
#include "compute/schedule/shares.h"

namespace tine::schedule {

// Decides which of a node's runs gets each slot that comes free. When none does, a higher priority or a user who is
// below their share takes one from a long task, and others may run beside the slots.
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
    Time may_preempt_from{};

    const std::string& user() const { return run.ticket().user; }
    bool HasHeadStart() const;
    bool WantsSlot(Time now) const;
  };
  struct Victim {
    Contender* contender;
    Tasks::Parkable tasks;
  };
  struct Preemption {
    Contender* taker;
    std::optional<Transfer> grant;  // What is left of it. Without one, it takes the slots of runs that it outranks.
    Time until;
    bool has_started_any;
  };

  auto StandingOf(const Contender& contender) const;
  Contender* MostDeserving(const std::function<bool(const Contender&)>& eligible);
  Contender* Choose();
  bool MayStartExtra(const Contender& contender) const;
  void TellWork();
  void Charge();
  void BoostIfStalled();
  std::uint64_t BytesNeededBy(const Contender& contender) const;

  // In slots_preemption.cc.
  static bool Outranks(const Contender& taker, const Contender& victim);
  // Those that had best yield come first.
  std::vector<Victim> ListVictims();
  void Park(const Victim& victim);
  void PreemptIfDue();
  void ParkIfOverfull();
  void BeginPreemption(const std::vector<Victim>& victims, const std::optional<Transfer>& grant);
  std::optional<Transfer> WishFor(const std::vector<Victim>& victims) const;
  Holdings CountHeld() const;
  Contender* UpholdGrant(Contender* chosen);
  // Goes on with the preemption that is under way, if one is. Returns whether that is waiting for a lease.
  bool IsKeptForPreemption();
  bool MakeRoom(Preemption& preemption, std::uint64_t needed_bytes);
  std::uint32_t CountFreeSlots() const;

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
  std::optional<Preemption> preemption_;
  std::optional<Transfer> last_grant_;
  Time looked_for_victims_{};
  Time within_slots_{};  // When the node was last seen to be.
  Time last_parking_ = Time::min();
};

}  // namespace tine::schedule
