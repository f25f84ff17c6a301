#include "execute/task/test_window.h"

#include <algorithm>

#include "execute/task/task_fault.h"

namespace tine {
namespace {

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

bool TestWindow::IsOpen(const std::shared_ptr<Question>& question) {
  const MutexLock lock(mutex_);
  return std::ranges::count(open_, question) > 0;
}

bool TestWindow::Answer(const Viewer& viewer, bool has_more) {
  mutex_.lock();
  is_asked_ = false;
  const std::vector<std::shared_ptr<Question>> questions = open_;
  mutex_.unlock();
  bool is_one_left = false;
  for (const std::shared_ptr<Question>& question : questions) {
    std::optional<ViewOfTest> view = TryToView(viewer, question->look);
    const bool stays = has_more && question->look.kind == TestLook::Kind::kParting;
    const MutexLock lock(mutex_);
    if (view) view->is_partial |= stays;
    if (view) question->view = std::move(view);
    if (!stays) std::erase(open_, question);
    is_one_left |= stays;
    answered_.notify_all();
  }
  return is_one_left;
}

void TestWindow::AnswerAtJoin() {
  if (is_asked_ && viewer_at_join_) Answer(viewer_at_join_);
}

void TestWindow::LeaveLastWords(const Viewer& viewer) { last_words_ = TryToView(viewer, LookAtLastWords()); }

void TestWindow::Close() {
  const MutexLock lock(mutex_);
  is_closed_ = true;
  if (!std::exchange(open_, {}).empty()) answered_.notify_all();
}

}  // namespace tine
