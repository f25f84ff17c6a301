#include "execute/task/test_window.h"

#include <algorithm>

#include "base/memory/account.h"
#include "base/threads.h"
#include "base/wakeup.h"
#include "execute/task/task_fault.h"

namespace tine {
namespace {

// A node that is short of memory waits 5 s for a task that it has stopped.
constexpr std::chrono::seconds kGrace{4};

// No look may change how the test ends. It meets any such trouble again by itself.
std::optional<ViewOfTest> TryToView(const TestWindow::Viewer& viewer, const TestLook& look) try {
  Result<ViewOfTest> view = viewer(look);
  return view ? std::optional(*std::move(view)) : std::nullopt;
} catch (const TaskFault&) {
  return std::nullopt;
}

}  // namespace

struct TestWindow::Question {
  const TestLook look;
  std::optional<ViewOfTest> view;
};

std::shared_ptr<TestWindow::Question> TestWindow::Ask(TestLook look) {
  auto question = std::make_shared<Question>(std::move(look));
  const MutexLock lock(mutex_);
  if (is_closed_) return question;
  open_.push_back(question);
  is_asked_ = true;
  return question;
}

std::optional<ViewOfTest> TestWindow::Await(const std::shared_ptr<Question>& question,
                                            std::chrono::steady_clock::time_point give_up) {
  const MutexLock lock(mutex_);
  while (std::ranges::count(open_, question) > 0) {
    if (answered_.wait_until(mutex_, give_up) == std::cv_status::timeout) std::erase(open_, question);
  }
  return std::exchange(question->view, std::nullopt);
}

bool TestWindow::Answer(const Viewer& viewer, bool has_more) {
  mutex_.lock();
  is_asked_ = false;
  const std::vector<std::shared_ptr<Question>> questions = open_;
  mutex_.unlock();
  bool is_one_left = false;
  for (const std::shared_ptr<Question>& question : questions) {
    std::optional<ViewOfTest> view = TryToView(viewer, question->look);
    const bool stays = has_more && question->look.kind == TestLook::Kind::kWhole;
    if (view && question->look.kind == TestLook::Kind::kWhole) {
      view->is_busy = stays;
      keep_(*std::exchange(view, std::nullopt));
    }
    const MutexLock lock(mutex_);
    question->view = std::move(view);
    if (stays) is_asked_ = true;
    if (!stays) std::erase(open_, question);
    is_one_left |= stays;
    answered_.notify_all();
  }
  has_parted_ |= is_one_left;
  return is_one_left;
}

void TestWindow::AnswerAtJoin() {
  if (is_asked_ && viewer_at_join_) Answer(viewer_at_join_);
}

void TestWindow::Leave(const Viewer& viewer, bool is_step) {
  const Account::Scope unowned(nullptr);  // It may have been stopped for its run's memory.
  std::optional<ViewOfTest> view =
      unwanted_.stop_requested() ? std::nullopt : TryToView(viewer, {.kind = TestLook::Kind::kWhole});
  if (!view) return;
  left_by_step_.merge(view->whole);
  if (is_step) return;
  view->whole = std::exchange(left_by_step_, {});
  view->is_old = !has_parted_;
  keep_(*std::move(view));
}

void TestWindow::Close() {
  const MutexLock lock(mutex_);
  is_closed_ = true;
  if (!std::exchange(open_, {}).empty()) answered_.notify_all();
}

GracefulStop::GracefulStop(const TestWindow* window, const std::stop_token& stop, std::function<void()> kill)
    : on_stop_(stop, [this, window, kill = std::move(kill)] {
        const auto wait_and_kill = [window, kill](const std::stop_token& over) {
          const std::stop_callback hurry(window->unwanted_, kill);
          if (Sleep(kGrace, over)) kill();
        };
        const bool is_graceful = window != nullptr && !window->unwanted_.stop_requested();
        if (!is_graceful || !TryToStart([&] { timer_ = std::jthread(wait_and_kill); })) kill();
      }) {}

}  // namespace tine
