#pragma once

#include <chrono>
#include <deque>

#include "base/mutex.h"
#include "execute/task/test_window.h"

namespace tine::engine {

// What the tests of a run that is being aborted have left on this node. A parting look may end its test, and the lead
// that took it may be lost or full, so every lead that asks is given the same. Thread-safe.
class StoppedTests {
 public:
  // Whether the test has only just had its parting look, and so needs no other.
  bool HasLately(std::uint32_t test) const;
  std::uint64_t size_bytes() const;
  void Add(std::uint32_t test, ViewOfTest parting, std::weak_ptr<TestWindow> window);
  // For any other end of an attempt that has no result. It is often tried again, so only the latest few are kept.
  void AddLastWords(std::uint32_t test, ViewOfTest view);
  // While this lives, Parting waits for a moment.
  std::shared_ptr<void> ExpectLastWords() const { return expected_; }
  ViewsOfTests Parting() const;

  // A test that has just ended can no longer be looked at, and its lead may not have its result yet. So a parting look
  // gets a view with no name for it, by which the lead knows to wait.
  void NoteEnded(std::uint32_t test);
  void AddJustEnded(std::optional<std::uint32_t> only, ViewsOfTests& views) const;

  // TestLook::Kind::kWhole of each whose parting look was partial. It never blocks. `save` is called with each test's
  // files once they are all there, and again for each later `epoch`.
  using Save = std::function<void(std::uint32_t test, std::vector<FileRef> files)>;
  ViewsOfTests Whole(std::uint64_t epoch, const Save& save);

 private:
  struct Test {
    ViewOfTest parting;
    std::weak_ptr<TestWindow> window;
    std::chrono::steady_clock::time_point parted;
    bool is_last_words = false;
    std::shared_ptr<TestWindow::Question> question;
    std::optional<ViewOfTest> whole;
    std::optional<std::uint64_t> saved_in;
  };

  const std::shared_ptr<int> expected_ = std::make_shared<int>();  // Each other owner is one that is expected.
  mutable Mutex mutex_;
  std::map<std::uint32_t, Test> tests_ GUARDED_BY(mutex_);
  std::deque<std::pair<std::uint32_t, std::chrono::steady_clock::time_point>> ended_ GUARDED_BY(mutex_);
};

}  // namespace tine::engine
