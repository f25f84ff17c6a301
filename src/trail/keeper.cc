#include "trail/keeper.h"

namespace tine {
namespace {

constexpr std::chrono::milliseconds kRest{250};
constexpr int kRunTimePerPatience = 50;

}  // namespace

TrailKeeper::TrailKeeper(LedRun& run, BlobSink& sink, std::optional<std::uint64_t> budget_bytes)
    : run_(run),
      budget_bytes_(budget_bytes),
      reader_(run.OpenReader(stop_.get_token())),
      selection_(*reader_, sink, budget_bytes.value_or(kMostDefaultTrailBytes)),
      thread_([this] { Work(); }) {}

LedRun::Witness TrailKeeper::witness() {
  return [this](std::vector<TaskEvent> events) {
    const std::lock_guard lock(mutex_);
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
  const std::uint64_t budget_bytes = budget_bytes_ ? *budget_bytes_ : DefaultTrailBytes(run_.progress().task_cpu);
  std::unique_lock lock(mutex_);
  if (finishing_ && budget_bytes == 0) return false;
  const std::vector<TaskEvent> events = std::exchange(events_, {});
  lock.unlock();
  selection_.Add(events);
  TRY(selection_.KeepEvents(budget_bytes));
  return stop_.stop_requested() ? false : selection_.KeepSomeBlobs(budget_bytes);
}

}  // namespace tine
