#include "compute/schedule/slots.h"

#include <bit>
#include <ranges>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

// In slot time.
constexpr Duration kHeadStart = 500ms;
constexpr Duration kSmallRun = 2s;

constexpr Duration kChoiceLife = 30ms;  // Comparing a hundred runs for each short task would show.

constexpr Duration kStall = 400ms;
constexpr Duration kStallOfHeadStart = 50ms;
constexpr std::ptrdiff_t kMostStallDoublings = 14;
constexpr Duration kShortestBoost = 1s;
constexpr Duration kStallOfLongTask = 60s;
constexpr Duration kNextToNoUse = 2s;

constexpr Duration kBetweenSumsOfWork = 100ms;

}  // namespace

void Slots::Add(Run& run) {
  if (contenders_.empty()) charged_ = node_.now;
  shares_.OnRun(run.ticket());
  contenders_.emplace(run.ticket().run, Contender{run, node_.next_serial++});
}

void Slots::Remove(const Run& run) {
  chosen_ = nullptr;
  if (preemption_ && &preemption_->taker->run == &run) preemption_.reset();
  std::erase_if(boosted_, [&](const Contender* contender) { return &contender->run == &run; });
  contenders_.erase(run.ticket().run);
}

bool Slots::Contender::HasHeadStart() const { return usage < kHeadStart && run.leading() && run.ticket().head_start; }

// Lowest first. Work that costs more to bring here than it is worth is only for a slot that would otherwise idle.
// Before that comes the user who has had least. Of that user's runs come the highest priority, then what is parked,
// then the longest pressing task, then work that is here already, and of that the node's own before another's, then
// runs whose data is, then the smallest, then one that came by itself, then the oldest. So runs are finished one by
// one, and a node that dies loses little.
auto Slots::StandingOf(const Contender& contender) const {
  const RunTicket& ticket = contender.run.ticket();
  const Tasks& tasks = contender.run.tasks();
  const bool here = tasks.HasWorkHere();
  // Past usage counts too, or a run of endless small rounds would always look small.
  const Outlook outlook = tasks.outlook();
  const Duration size = std::max(tasks.forks().BacklogTime(), outlook.work) + contender.usage / 4;
  // A slow node leaves those to others.
  Duration pressing = node_.cluster.IsPressing(outlook.next) && node_.relative_speed() == 1 ? outlook.next.time : 0s;
  // Until its root has run, nobody knows how long its children are.
  if (shares_.Horizon() > 0s && tasks.forks().IsPending(TaskId::Root())) pressing = Duration::max();
  return std::tuple(!contender.HasHeadStart(), !here && !tasks.invited_urgently() && pressing == 0s,
                    shares_.Usage(ticket.user) / ticket.weight, std::string_view(ticket.user),
                    -std::int64_t{ticket.priority}, !tasks.HasParked(), -pressing, !here, tasks.HasOnlyLeasedWork(),
                    !contender.run.crew().enlisted(), std::bit_width(static_cast<std::uint64_t>(size / kSmallRun)),
                    !ticket.head_start, contender.arrival);
}

Slots::Contender* Slots::MostDeserving(const std::function<bool(const Contender&)>& eligible) {
  Contender* best = nullptr;
  // This runs at every event while a slot is free, and the standing of a run with a large fork is dear.
  std::optional<decltype(StandingOf(*best))> best_standing;
  for (auto& [run, contender] : contenders_) {
    if (!contender.run.busy()) continue;
    if (best == nullptr) {
      if (eligible(contender)) best = &contender;
      continue;
    }
    if (!best_standing) best_standing = StandingOf(*best);
    const auto standing = StandingOf(contender);
    if (standing >= *best_standing || !eligible(contender)) continue;
    best = &contender;
    best_standing = standing;
  }
  return best;
}

Slots::Contender* Slots::Choose() {
  const auto can_use_slot = [](const Contender& contender) { return contender.run.tasks().CanUseSlot(); };
  if (chosen_ != nullptr && node_.now - chosen_at_ < kChoiceLife && can_use_slot(*chosen_)) return chosen_;
  chosen_at_ = node_.now;
  std::map<std::string, bool> at_home;
  for (const auto& [run, contender] : contenders_) {
    const Tasks& tasks = contender.run.tasks();
    if (tasks.unhelped()) at_home[contender.run.ticket().user] |= tasks.tied();
  }
  shares_.SetAtHome(std::move(at_home));
  chosen_ = UpholdGrant(MostDeserving(can_use_slot));
  if (chosen_ != nullptr && !chosen_->HasHeadStart()) shares_.OnServed(chosen_->run.ticket().user);
  return chosen_;
}

// For its next task. None if that is for a larger node, since this one will be lent another.
std::uint64_t Slots::BytesNeededBy(const Contender& contender) const {
  const std::uint64_t needed = contender.run.tasks().outlook().next.memory_bytes;
  if (contender.run.tasks().IsNextMeantForHere()) return needed;
  return needed > node_.options.task_bytes && node_.cluster.most_bytes > node_.options.task_bytes ? 0 : needed;
}

void Slots::Fill() {
  const bool is_kept = IsKeptForPreemption();
  while (!is_kept && CountFreeSlots() > 0) {
    const Contender* best = Choose();
    // Nothing else starts meanwhile, or small tasks would keep a large one waiting for ever.
    if (best != nullptr && !node_.room().Fits(BytesNeededBy(*best))) {
      // But those that hold the memory may be waiting for a task that has yet to start.
      const auto unblocks = [](auto& entry) { return entry.second.run.tasks().StartForWaiting(); };
      if (node_.fetching > 0 && std::ranges::any_of(contenders_, unblocks)) continue;
      break;
    }
    last_free_slot_ = node_.now;
    if (best == nullptr && !node_.idle_since) node_.idle_since = node_.now;
    if (best == nullptr || !best->run.tasks().UseSlot(CountFreeSlots())) break;
  }
  if (node_.busy_slots >= node_.options.slots) node_.idle_since.reset();
  for (const Contender* contender : boosted_) {
    if (MayStartExtra(*contender)) contender->run.tasks().StartExtra();
  }
}

// A long task beside the slots only slows those in them, and a large one overfills the node. So it waits for a slot,
// unless its user has had next to nothing, or has less important work running; or the slots may never come free.
bool Slots::MayStartExtra(const Contender& contender) const {
  if (!contender.run.tasks().CanStartExtra()) return false;
  if (node_.now - std::max(last_free_slot_, contender.boosted_since ? Time() : last_boost_) >
      std::clamp(shares_.Horizon(), kStallOfLongTask, 10 * kStallOfLongTask))
    return true;
  const Effort expected = contender.run.tasks().ExpectedOfExtra();
  if (!node_.room().Fits(expected.memory_bytes)) return false;
  const RunTicket& ticket = contender.run.ticket();
  if (expected.time < Pace::kLong || contender.HasHeadStart() || contender.run.tasks().RunsUnawaited()) return true;
  if (contender.run.link().progress().running > 0) return false;
  const auto held = shares_.held().find(ticket.user);
  return shares_.TotalUsage(ticket.user) < kNextToNoUse ||
         (held != shares_.held().end() && held->second.lowest_priority < ticket.priority);
}

void Slots::TellWork() {
  if (node_.now - work_told_ < kBetweenSumsOfWork) return;
  work_told_ = node_.now;
  Duration work{};
  Remainder remainder;
  for (const auto& [run, contender] : contenders_) {
    work = std::min<Duration>(work + contender.run.tasks().forks().OutlookFor().work, std::chrono::years(100));
    remainder.Add(contender.run.tasks().forks().remainder());
  }
  shares_.SetWork(work, remainder);
}

void Slots::Tick() {
  TellWork();
  Charge();
  PreemptIfDue();
  BoostIfStalled();
}

void Slots::Charge() {
  const Duration elapsed = node_.now - std::exchange(charged_, node_.now);
  for (const RunId run : node_.awake) {
    Contender& contender = contenders_.at(run);
    const std::int64_t running = static_cast<std::int64_t>(contender.run.link().progress().running);
    if (running == 0) continue;
    contender.usage += elapsed * running;
    shares_.Charge(contender.run.ticket().user, elapsed * running);
  }
}

// If no slot has come free for a while, their tasks may be endless. Then a run may start its critical tasks beside
// them, until one does. More likely they are only long, so each further run waits twice as long, unless it has a head
// start.
void Slots::BoostIfStalled() {
  std::erase_if(boosted_, [&](Contender* contender) {
    std::optional<Time>& since = contender->boosted_since;
    if (last_free_slot_ > *since && node_.now - *since >= kShortestBoost) since.reset();
    return !since;
  });
  const Duration stalled = node_.now - std::max(last_free_slot_, last_boost_);
  if (stalled < kStallOfHeadStart || node_.now - looked_for_starved_ < kStallOfHeadStart) return;
  looked_for_starved_ = node_.now;
  const auto all = std::views::values(contenders_);
  const std::ptrdiff_t extras =
      std::ranges::count_if(all, [](const Contender& contender) { return contender.run.tasks().extra_running(); });
  const bool anybody = stalled >= kStall * (1 << std::min(extras, kMostStallDoublings));
  const auto is_starved = [&](const Contender& contender) {
    return (anybody || contender.HasHeadStart()) && !contender.boosted_since && MayStartExtra(contender);
  };
  if (std::ranges::none_of(all, is_starved)) return;
  Contender* starved = boosted_.emplace_back(MostDeserving(is_starved));
  starved->boosted_since = last_boost_ = node_.now;
}

}  // namespace tine::schedule
