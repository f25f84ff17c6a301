#include "compute/trail/keeper.h"

#include "base/threads.h"

namespace tine {
namespace {

constexpr std::chrono::milliseconds kRest{250};
constexpr int kRunTimePerPatience = 50;
// For answers, and for saved progress, which itself stops at half of this.
constexpr std::uint64_t kSparedBytes = 2ULL << 30;

bool Reaches(const TaskEvent& event, const Milestone& milestone) {
  if (const auto* joined = std::get_if<event::Joined>(&event)) return joined->child == milestone.child;
  const auto* forked = std::get_if<event::Forked>(&event);
  return forked != nullptr && !milestone.joined && milestone.child - forked->fork->first_child < forked->fork->count;
}

// A trail is only a cache, so it must not be what gets its run stopped.
std::uint64_t MostMemoryBytes(const LedRun& run) {
  if (run.account() == nullptr) return kMostTrailMemoryBytes;
  return std::min(kMostTrailMemoryBytes, run.account()->budget().limit_bytes() / 8);
}

}  // namespace

TrailKeeper::TrailKeeper(LedRun& run, BlobSink& sink, FreeBytes free_bytes, std::optional<std::uint64_t> budget_bytes,
                         std::optional<End> end)
    : run_(run),
      free_bytes_(std::move(free_bytes)),
      budget_bytes_(budget_bytes),
      end_(std::move(end)),
      reader_(run.OpenReader(stop_.get_token())),
      selection_(*reader_, sink, budget_bytes.value_or(kMostDefaultTrailBytes), MostMemoryBytes(run)),
      thread_(StartThread([this] { Work(); })) {}

LedRun::Witness TrailKeeper::witness() {
  return [this](std::vector<TaskEvent> events) {
    const std::lock_guard lock(mutex_);
    if (at_end_) return;
    at_end_ = end_ && std::ranges::any_of(events, [&](const TaskEvent& e) { return Reaches(e, end_->milestone); });
    if (at_end_) end_->reached.request_stop();
    if (!outcome_ && budget_bytes_ != 0) std::ranges::move(events, std::back_inserter(events_));
  };
}

Result<Trail> TrailKeeper::Finish() {
  std::unique_lock lock(mutex_);
  finishing_ = true;
  changed_.notify_all();
  const auto ended = [&] { return outcome_.has_value(); };
  if (budget_bytes_) changed_.wait(lock, ended);
  changed_.wait_for(lock, (Clock::now() - start_) / kRunTimePerPatience, ended);
  lock.unlock();
  stop_.request_stop();
  thread_.join();
  TRY(*outcome_);
  return std::move(selection_).Finish();
}

void TrailKeeper::Work() {
  const Account::Scope scope(run_.account());
  Result<bool> busy = false;
  std::unique_lock lock(mutex_);
  for (bool last = false; busy && !last;) {
    if (!*busy) changed_.wait_for(lock, stop_.get_token(), kRest, [&] { return finishing_; });
    const bool stopped = stop_.stop_requested();
    const bool finishing = finishing_;
    if (stopped && !finishing) break;
    lock.unlock();
    busy = Advance();
    lock.lock();
    last = stopped || (finishing && busy == false);
  }
  outcome_ = busy ? Result<>() : std::unexpected(busy.error());
  events_.clear();
  changed_.notify_all();
}

Result<bool> TrailKeeper::Advance() {
  std::uint64_t budget_bytes = budget_bytes_ ? *budget_bytes_ : DefaultTrailBytes(run_.progress().task_cpu);
  std::unique_lock lock(mutex_);
  if (finishing_ && budget_bytes == 0) return false;
  const std::vector<TaskEvent> events = std::exchange(events_, {});
  const bool at_end = at_end_;
  lock.unlock();
  // A few at a time, since a small node keeps room for its largest buffer to double.
  constexpr std::size_t kMostEventsAtOnce = 64;
  for (std::size_t first = 0; first < events.size(); first += kMostEventsAtOnce) {
    selection_.Add(std::span(events).subspan(first, std::min(kMostEventsAtOnce, events.size() - first)));
  }
  if (end_) before_end_.insert(before_end_.end(), events.begin(), events.end());
  if (end_ && !at_end) budget_bytes /= 2;
  if (at_end && !before_end_.empty()) selection_.PutLatestFirst(std::exchange(before_end_, {}));
  if (budget_bytes > 0) {
    const std::uint64_t room_bytes = std::max(free_bytes_(), kSparedBytes) - kSparedBytes;
    budget_bytes = std::min(budget_bytes, selection_.written_bytes() + room_bytes);
  }
  TRY(selection_.KeepEvents(budget_bytes));
  return stop_.stop_requested() ? false : selection_.KeepSomeBlobs(budget_bytes);
}

}  // namespace tine
