#include "compute/engine/tests_on_node.h"

namespace tine::engine {
namespace {

using Clock = std::chrono::steady_clock;

// After that, a test's result has reached its lead or never will.
constexpr std::chrono::seconds kLately{15};
constexpr std::size_t kMostJustEnded = 1024;

}  // namespace

std::shared_ptr<TestWindow> TestsOnNode::Open(std::uint32_t test, std::stop_token run_ended) {
  const MutexLock lock(mutex_);
  auto keep = std::bind_front(&TestsOnNode::Keep, this, test, ++attempts_);
  return windows_.emplace(test, std::make_shared<TestWindow>(std::move(keep), std::move(run_ended)))->second;
}

void TestsOnNode::Close(std::uint32_t test, TestWindow& window, bool has_result) {
  {
    const MutexLock lock(mutex_);
    auto own = windows_.lower_bound(test);
    while (own->second.get() != &window) ++own;
    windows_.erase(own);
    if (has_result) ended_.emplace_back(test, Clock::now());
    if (ended_.size() > kMostJustEnded) ended_.pop_front();
    if (left_.contains(test)) left_.at(test).view.is_busy = false;
  }
  window.Close();
}

void TestsOnNode::Keep(std::uint32_t test, std::uint64_t attempt, ViewOfTest view) {
  const MutexLock lock(mutex_);
  Left& left = left_[test];
  if (left.attempt == attempt || left.view.Extent() <= view.Extent()) {
    left = {std::move(view), attempt};
    return;
  }
  // This attempt has started again, and is behind. Its files may yet show that it is not.
  left.view.is_old = true;
  left.view.is_busy = view.is_busy;
}

std::map<std::string, WholeFile> TestsOnNode::FindLeft(std::uint32_t test) {
  const MutexLock lock(mutex_);
  return left_.contains(test) ? left_.at(test).view.whole : std::map<std::string, WholeFile>();
}

ViewsOfTests TestsOnNode::Look(std::optional<std::uint32_t> only, const TestLook& look) {
  mutex_.lock();
  const auto [first, end] = only ? windows_.equal_range(*only) : std::pair(windows_.begin(), windows_.end());
  const std::vector<std::pair<std::uint32_t, std::shared_ptr<TestWindow>>> asked(first, end);
  mutex_.unlock();
  std::vector<std::shared_ptr<TestWindow::Question>> questions;
  questions.reserve(asked.size());
  for (const auto& [test, window] : asked) questions.push_back(window->Ask(look));
  const Clock::time_point give_up = Clock::now() + PatienceWith(look);
  ViewsOfTests views;
  for (auto question = questions.begin(); const auto& [test, window] : asked) {
    if (std::optional<ViewOfTest> view = window->Await(*question++, give_up)) views.emplace(test, *std::move(view));
  }
  return views;
}

ViewsOfTests TestsOnNode::Part(std::optional<std::uint32_t> only) {
  Look(only, {.kind = TestLook::Kind::kWhole});
  ViewsOfTests views;
  const MutexLock lock(mutex_);
  for (const auto& [test, left] : left_) {
    if (only.value_or(test) == test) views.emplace(test, left.view);
  }
  for (const auto& [test, ended] : ended_) {
    if (only.value_or(test) == test && Clock::now() - ended < kLately) views[test].has_just_ended = true;
  }
  return views;
}

}  // namespace tine::engine
