#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/mutex.h"
#include "execute/task/test_view.h"

namespace tine {

// Where other threads leave their looks at a running test. The attempt's own thread answers them when the test next
// stands still, so a test that nobody looks at pays only for is_asked. Thread-safe.
//
// An attempt that ends with no result, for whatever reason, calls Leave on its way out. See journal/endings.md.
class TestWindow {
 public:
  using Viewer = std::function<Result<ViewOfTest>(const TestLook&)>;
  // Is given each view of TestLook::Kind::kWhole, on the attempt's thread.
  using Keep = std::function<void(ViewOfTest)>;
  struct Question;

  // Once `unwanted` is requested, nobody will ask what the test has left.
  TestWindow(Keep keep, std::stop_token unwanted) : keep_(std::move(keep)), unwanted_(std::move(unwanted)) {}

  std::shared_ptr<Question> Ask(TestLook look);
  // Nothing, if the attempt has failed or ended, or has given no view by then. A whole view goes to `keep` instead.
  std::optional<ViewOfTest> Await(const std::shared_ptr<Question>& question,
                                  std::chrono::steady_clock::time_point give_up);

  // The rest is for the attempt's thread.
  bool is_asked() const { return is_asked_; }
  // A command's kernel hands over its files only as it ends. So if it `has_more`, a whole look stays open until Leave.
  // Returns whether one does.
  bool Answer(const Viewer& viewer, bool has_more = false);
  // For a test that waits for its children, and so makes no stop. It may be null.
  void set_viewer_at_join(Viewer viewer) { viewer_at_join_ = std::move(viewer); }
  void AnswerAtJoin();
  // A step's files take the place of those that its bench then leaves.
  void Leave(const Viewer& viewer, bool is_step = false);
  // Whether it was ended for a whole look.
  bool has_parted() const { return has_parted_; }
  // While a command runs, a stop ends it as a timeout would. So it must still be able to write.
  bool outlasts_stop() const { return outlasts_stop_; }
  void set_outlasts_stop(bool outlasts) { outlasts_stop_ = outlasts; }
  // No more will be answered.
  void Close();

 private:
  friend class GracefulStop;

  const Keep keep_;
  const std::stop_token unwanted_;
  Mutex mutex_;
  std::condition_variable_any answered_;
  std::vector<std::shared_ptr<Question>> open_ GUARDED_BY(mutex_);
  bool is_closed_ GUARDED_BY(mutex_) = false;
  std::atomic<bool> is_asked_ = false;
  Viewer viewer_at_join_;
  std::map<std::string, WholeFile> left_by_step_;
  bool has_parted_ = false;
  bool outlasts_stop_ = false;
};

// While it lives, calls `kill` for a stop. A test, which has a window, first gets a moment in which to end by itself.
class GracefulStop {
 public:
  GracefulStop(const TestWindow* window, const std::stop_token& stop, std::function<void()> kill);

 private:
  std::jthread timer_;
  std::stop_callback<std::function<void()>> on_stop_;
};

}  // namespace tine
