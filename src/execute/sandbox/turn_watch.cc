#include "execute/sandbox/turn_watch.h"

#include <utility>

#include "execute/sandbox/process.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// A longer gap means that the whole node was paused. Once is not held against its sandboxes.
constexpr TurnWatch::Duration kLongestGap = 1s;
constexpr TurnWatch::Duration kStretch = 8s;
constexpr double kCrawlingShare = 1.0 / 8;

thread_local TurnWatch* current = nullptr;

}  // namespace

TurnWatch::Scope::Scope(TurnWatch& watch) : outer_(std::exchange(current, &watch)) {}
TurnWatch::Scope::~Scope() { current = outer_; }

TurnWatch::Turn::Turn(const MonitorProcess& process) {
  if (current != nullptr) current->SetProcess(&process);
}

TurnWatch::Turn::~Turn() {
  if (current != nullptr) current->SetProcess(nullptr);
}

void TurnWatch::SetProcess(const MonitorProcess* process) {
  const std::lock_guard lock(mutex_);
  process_ = process;
}

TurnWatch::Sight TurnWatch::Look(Duration since_last_look) {
  const std::lock_guard lock(mutex_);
  if (process_ == nullptr) return {.verdict = verdict_};
  const Duration gap = std::min(since_last_look, kLongestGap);
  const Duration cpu = process_->cpu_time();
  const Duration before = std::exchange(cpu_seen_, cpu);
  stopped_for_ = cpu == before ? stopped_for_ + gap : 0s;
  if (stopped_for_ >= kLongestStop) {
    process_->Kill();
    return {.verdict = Verdict::kStopped};
  }
  if (before == 0s || cpu < before) return {.verdict = verdict_};
  offered_ += gap;
  used_ += cpu - before;
  if (offered_ >= kStretch) EndStretch();
  return {.verdict = verdict_, .offered = gap, .used = std::min(cpu - before, kLongestGap)};
}

void TurnWatch::EndStretch() {
  const double share = std::chrono::duration<double>(std::exchange(used_, 0s)) / std::exchange(offered_, 0s);
  verdict_ = share < kCrawlingShare ? Verdict::kCrawling : Verdict::kMoving;
}

}  // namespace tine
