#pragma once

#include <chrono>
#include <deque>

#include "base/mutex.h"
#include "execute/task/test_window.h"

namespace tine::engine {

// The tests of one run on this node: the attempts that are under way, and the files of those that were stopped.
// Whichever lead asks, and whenever, is given the furthest that each has come here. Thread-safe.
class TestsOnNode {
 public:
  // For one attempt, which must then Close it. It must not outlive this.
  std::shared_ptr<TestWindow> Open(std::uint32_t test, std::stop_token run_ended);
  void Close(std::uint32_t test, TestWindow& window, bool has_result);

  // The files of the furthest attempt that has left any.
  std::map<std::string, WholeFile> FindLeft(std::uint32_t test);

  // These ask that test's attempts, or all, and wait for them as long as PatienceWith says.
  ViewsOfTests Look(std::optional<std::uint32_t> only, const TestLook& look);
  // Each view has only its `whole` files.
  ViewsOfTests Part(std::optional<std::uint32_t> only);

 private:
  struct Left {
    ViewOfTest view;
    std::uint64_t attempt = 0;
  };

  void Keep(std::uint32_t test, std::uint64_t attempt, ViewOfTest view);

  Mutex mutex_;
  std::uint64_t attempts_ GUARDED_BY(mutex_) = 0;
  std::multimap<std::uint32_t, std::shared_ptr<TestWindow>> windows_ GUARDED_BY(mutex_);
  std::map<std::uint32_t, Left> left_ GUARDED_BY(mutex_);
  std::deque<std::pair<std::uint32_t, std::chrono::steady_clock::time_point>> ended_ GUARDED_BY(mutex_);
};

}  // namespace tine::engine
