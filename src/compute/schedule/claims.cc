#include "compute/schedule/claims.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestQueueing = 100ms;
constexpr Duration kLeaseNotice = 10ms;  // A round trip, between nodes whose cores are all busy.
constexpr Duration kLineTime = 2ms;
constexpr std::int64_t kLongestLine = 64;
// Longer tasks are not worth hoarding, while other nodes may run out of them.
constexpr Duration kLongestOverlapped = 500ms;
constexpr Duration kLongestBriefWait = 1s;
constexpr std::uint32_t kMostFetchingPerSlot = 5;
constexpr std::size_t kWaitingRemakesPerSlot = 4;
constexpr std::size_t kSpareWaitingRemakes = 8;

}  // namespace

Claim* Claims::Find(const TaskId& task) {
  const auto claim = claims_.find(task);
  return claim == claims_.end() ? nullptr : &claim->second;
}

Claim* Claims::Find(const AttemptId& id) {
  Claim* claim = Find(id.task);
  return claim != nullptr && claim->serial == id.serial ? claim : nullptr;
}

Claim& Claims::Add(const TaskId& task, Claim claim) {
  claim.since = link_.now();
  queued_.insert(KeyOf(task));
  if (claim.remake || task.is_root()) MarkCritical(task);
  if (claim.remake) remakes_.emplace(task.Name(), task);
  return claims_.emplace(task, std::move(claim)).first->second;
}

Claim& Claims::Start(const TaskId& task, Seat seat) {
  Claim& claim = claims_.at(task);
  queued_.erase(KeyOf(task));
  claim.serial = link_.node().next_serial++;
  claim.extra = seat == Seat::kExtra;
  SetPhase(claim, seat == Seat::kLinedUp ? Claim::Phase::kLinedUp : Claim::Phase::kRunning);
  ++link_.progress().attempts;
  link_.Emit(StartAttempt{{link_.run(), task, claim.serial},
                          {claim.family->spec, claim.assignment.index, claim.assignment.grants},
                          link_.ticket(),
                          seat == Seat::kLinedUp,
                          claim.family == timed_ && WaitsOften(),
                          claim.remake,
                          claim.assignment.checkpoint_on});
  return claim;
}

void Claims::SetPhase(Claim& claim, Claim::Phase phase) {
  Count(claim, -1);
  // An attempt that waits for data says so again every second.
  if (phase == Claim::Phase::kFetching && claim.phase != phase) claim.fetching_since = link_.now();
  claim.phase = phase;
  Count(claim, 1);
}

void Claims::Park(const TaskId& task) {
  Claim& claim = claims_.at(task);
  Count(claim, -1);
  claim.parked = true;
  Count(claim, 1);
  parked_[task] = link_.now();
  link_.Emit(ParkAttempt{claim.serial, /*is_parked=*/true});
}

void Claims::Unpark(const TaskId& task, Seat seat) {
  Claim& claim = claims_.at(task);
  Count(claim, -1);
  claim.parked = false;
  claim.extra = seat == Seat::kExtra;
  Count(claim, 1);
  link_.Emit(ParkAttempt{claim.serial, /*is_parked=*/false});
  parked_.erase(task);
}

void Claims::SeatExtra() {
  for (auto& [task, claim] : claims_) {
    if (!claim.extra || !claim.is_running()) continue;
    Count(claim, -1);
    claim.extra = false;
    return Count(claim, 1);
  }
}

std::uint32_t Claims::CountBriefWaits() const {
  if (fetching_ == 0 || (recent_time_ > 0s && recent_time_ < kLongestOverlapped)) return 0;
  return std::ranges::count_if(claims_, [&](const auto& entry) {
    const Claim& claim = entry.second;
    return claim.phase == Claim::Phase::kFetching && !claim.parked && !claim.extra &&
           link_.now() - claim.fetching_since < kLongestBriefWait;
  });
}

std::optional<Duration> Claims::LongestWaitForData() const {
  std::optional<Duration> longest;
  if (fetching_ == 0) return longest;
  for (const auto& [task, claim] : claims_) {
    if (claim.phase != Claim::Phase::kFetching || claim.awaits_client) continue;
    longest = std::max(longest.value_or(0s), link_.now() - claim.fetching_since);
  }
  return longest;
}

void Claims::Remove(const TaskId& task) {
  const auto claim = claims_.find(task);
  Count(claim->second, -1);
  queued_.erase(KeyOf(task));
  critical_.erase(task);
  parked_.erase(task);
  if (claim->second.remake) remakes_.erase({task.Name(), task});
  if (Claim* parent = Find(task.Parent()); parent != nullptr && parent->awaited_child == &*claim) {
    parent->awaited_child = nullptr;
  }
  claims_.erase(claim);
}

std::vector<TaskId> Claims::LimitWaitingRemakes() {
  const std::size_t most = std::min(kWaitingRemakesPerSlot * link_.options().slots + kSpareWaitingRemakes,
                                    link_.options().most_waiting_remakes);
  std::size_t count = 0;
  std::vector<TaskId> parents;
  for (auto it = remakes_.begin(); it != remakes_.end();) {
    const auto& [name, task] = *it++;
    Claim& claim = claims_.at(task);
    const bool is_early = count < most;
    if (it == remakes_.end() || !name.Contains(it->first)) ++count;
    if (is_early && claim.phase == Claim::Phase::kDeferred) {
      SetPhase(claim, Claim::Phase::kQueued);
      queued_.insert(KeyOf(task));
      link_.Stir();
    } else if (!is_early && (claim.phase == Claim::Phase::kFetching || claim.phase == Claim::Phase::kAwaiting)) {
      if (claim.parked) Unpark(task, Seat::kSlot);
      link_.Emit(StopAttempt{std::exchange(claim.serial, 0)});
      SetPhase(claim, Claim::Phase::kDeferred);
      claim.join = {};
      if (std::exchange(claim.forked, 0) > 0) parents.push_back(task);
    }
  }
  return parents;
}

std::vector<TaskId> Claims::Stale() const {
  std::vector<TaskId> stale;
  for (const auto& [order, task] : queued_) {
    if (link_.now() - claims_.at(task).since > kLongestQueueing && !critical_.contains(task)) stale.push_back(task);
  }
  return stale;
}

const std::pair<const TaskId, Claim>& Claims::LastAwaiting(const TaskId& task) const {
  const auto* last = &*claims_.find(task);
  while (last->second.phase == Claim::Phase::kAwaiting) {
    const auto& [parent, claim] = *last;
    const std::uint32_t number = claim.join.first_child + claim.join.index;
    if (claim.awaited_child == nullptr || claim.awaited_child->first.number() != number) {
      const auto child = claims_.find(parent.Child(number));
      claim.awaited_child = child != claims_.end() ? &*child : nullptr;
    }
    if (claim.awaited_child == nullptr) break;
    const Claim& child = claim.awaited_child->second;
    if (child.phase != Claim::Phase::kAwaiting || child.owner != link_.self() || child.remake || child.backed_up) break;
    last = claim.awaited_child;
  }
  return *last;
}

void Claims::ObserveTime(const Lineage::Family& family, Duration took, Duration fetching) {
  // The first to end has also waited for what all its siblings need, so that says nothing of them.
  recent_fetching_ = timed_ == &family ? recent_fetching_ + (fetching - recent_fetching_) / 4 : 0s;
  recent_time_ = std::exchange(timed_, &family) == &family ? recent_time_ + (took - recent_time_) / 4 : took;
}

bool Claims::WaitsOften() const {
  return recent_time_ - recent_fetching_ < kLongestOverlapped && recent_fetching_ > recent_time_ / 4;
}

bool Claims::AreTooManyFetching(bool are_links_full) const {
  // Other runs' tasks may wait for long, so they alone hold nothing back.
  if (fetching_ > 0 && link_.node().fetching >= link_.options().most_fetching) return true;
  return fetching_ > link_.options().slots * (WaitsOften() && !are_links_full ? kMostFetchingPerSlot : 1);
}

std::uint64_t Claims::LineLength(const Lineage::Family& family) const {
  return timed_ == &family && recent_time_ > 0s ? std::clamp<std::int64_t>(kLineTime / recent_time_, 1, kLongestLine)
                                                : 1;
}

std::uint32_t Claims::SlotsSoonIdle() const {
  const std::uint32_t slots = link_.options().slots;
  if (recent_time_ == 0s || recent_time_ * std::ssize(queued_) / slots >= kLeaseNotice) return 0;
  if (recent_time_ < kLongestQueueing / 2) return slots;
  return queued_.empty() && recent_time_ / slots < kLongestQueueing * 3 / 4 ? 1 : 0;
}

std::optional<Duration> Claims::WorkOf(const Claim& claim) const {
  const Duration work = claim.worked + (claim.is_running() ? link_.now() : Time());
  return work >= Pace::kLong && claim.forked == 0 && !claim.remake ? std::optional(work) : std::nullopt;
}

void Claims::Count(Claim& claim, int change) {
  link_.node().task_changed = link_.now();
  if (claim.phase == Claim::Phase::kLinedUp) lined_up_ += change;
  if (claim.phase == Claim::Phase::kFetching) fetching_ += change, link_.node().fetching += change;
  if (claim.phase == Claim::Phase::kDeferred) deferred_ += change;
  if (claim.parked) return;
  if (claim.phase == Claim::Phase::kRunning || claim.phase == Claim::Phase::kFetching) {
    link_.node().reserved_bytes += change * claim.assignment.memory_bytes;
  }
  if (claim.phase != Claim::Phase::kRunning) return;
  link_.Stir();
  link_.NoteMovement();
  claim.worked -= change * link_.now();
  link_.progress().running += change;
  link_.node().running += change;
  (claim.extra ? extra_running_ : link_.node().busy_slots) += change;
}

}  // namespace tine::schedule
