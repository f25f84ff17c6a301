#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/mutex.h"
#include "execute/task/test_view.h"

namespace tine {

// Where other threads leave their looks at a running test. The attempt's own thread answers them when the test next
// stands still, so a test that nobody looks at pays only for is_asked. Thread-safe.
class TestWindow {
 public:
  using Viewer = std::function<Result<ViewOfTest>(const TestLook&)>;
  struct Question;
  // For an attempt that ends with no result, other than by a cancel or an abort that its lead has prepared.
  static TestLook LookAtLastWords() { return {.kind = TestLook::Kind::kParting, .most_bytes = 256 << 10}; }

  std::shared_ptr<Question> Ask(TestLook look);
  // Nothing, if the attempt has failed or ended, or has given no view by then.
  std::optional<ViewOfTest> Await(const std::shared_ptr<Question>& question,
                                  std::chrono::steady_clock::time_point give_up);
  // Whether Await would have to wait.
  bool IsOpen(const std::shared_ptr<Question>& question);

  // The rest is for the attempt's thread.
  bool is_asked() const { return is_asked_; }
  // If it `has_more` to show once it has stopped, a parting look takes this view only in case no other comes in time.
  // Returns whether one is left waiting so.
  bool Answer(const Viewer& viewer, bool has_more = false);
  // For a test that waits for its children, and so makes no stop. It may be null.
  void set_viewer_at_join(Viewer viewer) { viewer_at_join_ = std::move(viewer); }
  void AnswerAtJoin();
  // For an attempt that fails by itself, if it can still be viewed.
  void LeaveLastWords(const Viewer& viewer);
  std::optional<ViewOfTest> TakeLastWords() { return std::exchange(last_words_, std::nullopt); }
  // No more will be answered.
  void Close();

 private:
  Mutex mutex_;
  std::condition_variable_any answered_;
  std::vector<std::shared_ptr<Question>> open_ GUARDED_BY(mutex_);
  bool is_closed_ GUARDED_BY(mutex_) = false;
  std::atomic<bool> is_asked_ = false;
  Viewer viewer_at_join_;
  std::optional<ViewOfTest> last_words_;
};

}  // namespace tine
