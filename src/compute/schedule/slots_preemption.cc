// The part of Slots that takes a slot from one run's task for another's. See journal/preemption.md.

#include <ranges>

#include "compute/schedule/holdings.h"
#include "compute/schedule/slots.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenLooks = 50ms;
constexpr Duration kLongestPreemption = 500ms;  // A slot may idle meanwhile, for a lease that never comes.
constexpr Duration kAfterFutilePreemption = 1s;
constexpr Duration kLongestOverfull = 500ms;
constexpr Duration kParkingRemembered = 60s;
// Slots that change hands by themselves are shared fairly over time, though not at each moment. That needs no help.
constexpr double kClearlyLess = 0.8;

}  // namespace

bool Slots::Contender::WantsSlot(Time now) const {
  return run.ticket().has_preemption() && now >= may_preempt_from &&
         (run.tasks().extra_running() || run.tasks().CanUseSlot());
}

bool Slots::Outranks(const Contender& taker, const Contender& victim) {
  return taker.user() == victim.user() && taker.run.ticket().priority > victim.run.ticket().priority;
}

std::vector<Slots::Victim> Slots::ListVictims() {
  std::vector<Victim> victims;
  for (const RunId run : node_.awake) {
    Contender& contender = contenders_.at(run);
    if (auto tasks = contender.run.tasks().FindParkable(); tasks.count > 0) {
      victims.push_back({.contender = &contender, .tasks = std::move(tasks)});
    }
  }
  std::ranges::sort(victims, {}, [&](const Victim& victim) {
    const Contender& contender = *victim.contender;
    return std::tuple(-SlotsPerWeight(shares_.held(), contender.user()), std::string_view(contender.user()),
                      contender.run.ticket().priority, victim.tasks.harm, ~contender.arrival);
  });
  return victims;
}

void Slots::Park(const Victim& victim) {
  victim.contender->run.tasks().Park(victim.tasks.first);
  last_parking_ = node_.now;
  // If nothing comes of this, the slot goes back.
  chosen_ = victim.contender;
  chosen_at_ = node_.now;
}

void Slots::PreemptIfDue() {
  if (node_.now - looked_for_victims_ < kBetweenLooks) return;
  looked_for_victims_ = node_.now;
  ParkIfOverfull();
  const std::optional<Transfer> grant = shares_.TakeGrant();
  const bool is_wanted = !preemption_ && std::ranges::any_of(std::views::values(contenders_),
                                                             [&](const auto& one) { return one.WantsSlot(node_.now); });
  const std::vector<Victim> victims = is_wanted ? ListVictims() : std::vector<Victim>();
  if (!victims.empty()) BeginPreemption(victims, grant);
  shares_.SetHeld(CountHeld(), victims.empty() || preemption_ ? std::nullopt : WishFor(victims));
}

// An attempt that has waited takes its slot back at once, though another may have started in it. If both are long, one
// had better go to a node that has room.
void Slots::ParkIfOverfull() {
  if (node_.busy_slots <= node_.options.slots) within_slots_ = node_.now;
  if (node_.now - within_slots_ < kLongestOverfull) return;
  for (const Victim& victim : ListVictims()) {
    if (!victim.tasks.harm.is_stuck_here) return Park(victim);
  }
}

void Slots::BeginPreemption(const std::vector<Victim>& victims, const std::optional<Transfer>& grant) {
  Contender* taker = MostDeserving([&](const Contender& contender) {
    const auto is_outranked = [&](const Victim& victim) { return Outranks(contender, *victim.contender); };
    return (grant ? contender.user() == grant->taker : std::ranges::any_of(victims, is_outranked)) &&
           contender.WantsSlot(node_.now);
  });
  if (grant) last_grant_ = grant;
  if (taker != nullptr) preemption_ = {.taker = taker, .grant = grant, .until = node_.now + kLongestPreemption};
}

std::optional<Transfer> Slots::WishFor(const std::vector<Victim>& victims) const {
  const auto use_of = [&](const Contender& one) { return shares_.TotalUsage(one.user()) / one.run.ticket().weight; };
  const auto standing_of = [&](const Contender& one) {
    return std::pair(SlotsPerWeight(shares_.held(), one.user()), use_of(one));
  };
  const Contender& giver = *victims.front().contender;
  const Contender* taker = nullptr;
  for (const Contender& contender : std::views::values(contenders_)) {
    if (contender.user() == giver.user() || use_of(contender) >= kClearlyLess * use_of(giver)) continue;
    if (taker != nullptr && standing_of(*taker) <= standing_of(contender)) continue;
    if (contender.WantsSlot(node_.now)) taker = &contender;
  }
  if (taker == nullptr) return std::nullopt;
  Transfer wish{.giver = giver.user(), .taker = taker->user(), .takers_weight = taker->run.ticket().weight};
  for (const Victim& victim : victims) wish.slots += victim.contender->user() == wish.giver ? victim.tasks.count : 0;
  return wish;
}

Holdings Slots::CountHeld() const {
  Holdings held;
  for (const Contender& contender : std::views::values(contenders_)) {
    const RunTicket& ticket = contender.run.ticket();
    if (const std::uint32_t slots = contender.run.tasks().CountHeldSlots(); slots > 0) {
      schedule::Add(held, ticket.user, {.slots = slots, .weight = ticket.weight, .lowest_priority = ticket.priority});
    }
  }
  if (preemption_ && preemption_->grant) Apply(*preemption_->grant, held);
  return held;
}

// If the taker's tasks are short, the giver would soon have a slot back, and would have to be preempted again.
Slots::Contender* Slots::UpholdGrant(Contender* chosen) {
  if (!last_grant_ || chosen == nullptr || chosen->user() != last_grant_->giver) return chosen;
  const std::string& user = last_grant_->taker;
  const Tasks& tasks = chosen->run.tasks();
  const bool is_long = tasks.HasParked() || tasks.HasTaskToResume() || tasks.outlook().next.time >= Pace::kLong;
  if (!is_long && tasks.unhelped()) return chosen;
  const Transfer back{.giver = user, .taker = chosen->user(), .takers_weight = chosen->run.ticket().weight, .slots = 1};
  if (FairPartOf(back, shares_.held()).slots > 0) return chosen;
  Contender* taker =
      MostDeserving([&](const Contender& one) { return one.user() == user && one.run.tasks().CanUseSlot(); });
  return taker != nullptr ? taker : chosen;
}

bool Slots::IsKeptForPreemption() {
  if (!preemption_) return false;
  Preemption& preemption = *preemption_;
  Tasks& tasks = preemption.taker->run.tasks();
  while (node_.now < preemption.until && (!preemption.grant || preemption.grant->slots > 0)) {
    if (tasks.extra_running()) {
      if (!MakeRoom(preemption, 0)) break;
      tasks.SeatExtra();
    } else if (tasks.CanUseSlot()) {
      if (!MakeRoom(preemption, BytesNeededBy(*preemption.taker))) break;
      if (!tasks.UseSlot(1)) return true;
    } else if (tasks.AwaitsLease()) {
      return true;
    } else {
      break;
    }
    preemption.has_started_any = true;
    if (preemption.grant) --preemption.grant->slots;
  }
  if (!preemption.has_started_any) preemption.taker->may_preempt_from = node_.now + kAfterFutilePreemption;
  preemption_.reset();
  return false;
}

bool Slots::MakeRoom(Preemption& preemption, std::uint64_t needed_bytes) {
  const auto must_yield = [&](const Victim& victim) {
    return preemption.grant ? victim.contender->user() == preemption.grant->giver
                            : Outranks(*preemption.taker, *victim.contender);
  };
  for (bool is_first = true; CountFreeSlots() == 0 || !node_.room().Fits(needed_bytes); is_first = false) {
    if (!is_first && preemption.grant && --preemption.grant->slots == 0) return false;
    const std::vector<Victim> victims = ListVictims();
    const auto victim = std::ranges::find_if(victims, must_yield);
    if (victim == victims.end()) return false;
    Park(*victim);
  }
  return true;
}

// Where long tasks want more slots than there are, one that started during another's short wait would only be parked.
std::uint32_t Slots::CountFreeSlots() const {
  std::uint32_t taken = node_.busy_slots;
  if (taken < node_.options.slots && node_.fetching > 0 && node_.now < last_parking_ + kParkingRemembered) {
    for (const Contender& contender : std::views::values(contenders_)) taken += contender.run.tasks().CountBriefWaits();
  }
  return node_.options.slots - std::min(taken, node_.options.slots);
}

}  // namespace tine::schedule
