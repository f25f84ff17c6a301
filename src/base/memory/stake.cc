#include "base/memory/stake.h"

#include <utility>

#include "base/error_code.h"
#include "base/memory/budget.h"

namespace tine {
namespace {

constinit thread_local Stake* current = nullptr;

}  // namespace

Stake::Stake(Account& account, std::function<void()> stop)
    : account_(account), stop_(std::move(stop)), outer_(std::exchange(current, this)) {
  account_.budget().Open(*this);
}

Stake::~Stake() {
  account_.budget().Close(*this);
  current = outer_;
}

Result<> Stake::Check() const {
  const State state = state_.load(std::memory_order_relaxed);
  if (state == State::kGoing) return {};
  if (state == State::kTooLarge) {
    return Fail(ErrorKind::kAbort, ErrorCode::kTaskTooLarge, "{} too much of a node's {} MiB; raise --memory",
                has_had_added_ ? "its processes and files take" : "keeping track of what it has written takes",
                account_.budget().limit_bytes() >> 20);
  }
  return Fail(ErrorKind::kUnavailable, state == State::kCrowdedByOwnRun ? ErrorCode::kGaveWay : ErrorCode::kCrowdedOut,
              "it does not fit beside the other tasks in a node's {} MiB; raise --memory",
              account_.budget().limit_bytes() >> 20);
}

Result<> Stake::CheckCurrent() { return current != nullptr ? current->Check() : Result<>(); }

void Stake::AddToCurrent(std::int64_t size_bytes) {
  if (current == nullptr) return;
  current->added_bytes_ += size_bytes;
  current->has_had_added_ = true;
}

}  // namespace tine
