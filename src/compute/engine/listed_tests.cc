// The parts of Driver and Attempt that are only for the tests of a list.

#include <re2/re2.h>

#include "compute/engine/attempt.h"
#include "compute/engine/driver.h"
#include "compute/engine/save_task.h"
#include "runs/run/cancellations.h"

namespace tine::engine {

ViewsOfTests Driver::LookAtTests(RunId run, std::optional<std::uint32_t> only, const TestLook& look) {
  constexpr std::uint64_t kMostBytes = 96 << 20;
  const std::shared_ptr<Site> site = FindSite(run);
  if (!site) return {};
  StoppedTests& stopped = site->stopped_tests;
  if (look.kind == TestLook::Kind::kWhole) {
    const auto ticket = Tell([&](schedule::Scheduler& scheduler) { return scheduler.ticket(run); });
    if (!ticket) return {};
    return stopped.Whole(std::to_underlying(ticket->epoch), [&](std::uint32_t test, std::vector<FileRef> files) {
      if (!alone()) SaveFilesOfStoppedTest(*this, site, test, std::move(files));
    });
  }
  const bool is_abort = look.kind == TestLook::Kind::kParting && !only;
  std::vector<std::pair<std::shared_ptr<Attempt>, std::shared_ptr<TestWindow::Question>>> asked;
  std::unique_lock lock(mutex_);
  for (const auto& [serial, attempt] : attempts_) {
    const auto& [its_run, task, its_serial] = attempt->id();
    if (its_run != run || !attempt->can_be_looked_at() || only.value_or(task.number()) != task.number()) continue;
    asked.emplace_back(attempt, nullptr);
  }
  lock.unlock();
  std::erase_if(asked, [&](const auto& one) { return is_abort && stopped.HasLately(one.first->id().task.number()); });
  const std::uint64_t room_bytes = kMostBytes - (is_abort ? std::min(stopped.size_bytes(), kMostBytes) : 0);
  TestLook each = look;
  each.most_bytes = std::min(look.most_bytes, room_bytes / std::max<std::size_t>(asked.size(), 1));
  for (auto& [attempt, question] : asked) question = attempt->test_window()->Ask(each);
  const auto give_up = std::chrono::steady_clock::now() + PatienceWith(look);
  ViewsOfTests views;
  for (const auto& [attempt, question] : asked) {
    const std::uint32_t test = attempt->id().task.number();
    std::optional<ViewOfTest> view = attempt->test_window()->Await(question, give_up);
    if (view && is_abort) {
      stopped.Add(test, *std::move(view), std::shared_ptr<TestWindow>(attempt, attempt->test_window()));
    } else if (view) {
      views.emplace(test, *std::move(view));
    }
  }
  if (is_abort) views = stopped.Parting();
  if (look.kind == TestLook::Kind::kParting) stopped.AddJustEnded(only, views);
  return views;
}

void Driver::StopTest(const std::shared_ptr<Site>& site, const std::shared_ptr<Attempt>& attempt) {
  // It is stopped even if the job is dropped.
  const std::shared_ptr<void> stop(nullptr, [site, attempt, expected = site->stopped_tests.ExpectLastWords()](
                                                void* /*nothing*/) { attempt->Stop(); });
  if (site->stopped_tests.HasLately(attempt->id().task.number())) return;
  purger_.Post([stop, attempt] { attempt->KeepLastWords(); });
}

void Attempt::KeepLastWords() {
  constexpr std::chrono::milliseconds kPatience{250};
  const auto question = window_.Ask(TestWindow::LookAtLastWords());
  std::optional<ViewOfTest> view = window_.Await(question, std::chrono::steady_clock::now() + kPatience);
  has_last_words_ = view.has_value();
  if (view) site_->stopped_tests.AddLastWords(id().task.number(), *std::move(view));
}

void Attempt::NameGivenUpTests(std::string& message) {
  static const RE2 kGivenUp(R"((task 0\.(\d+)) could not be run)");
  if (!start_.ticket->job.tests || !RE2::PartialMatch(message, kGivenUp) || !site_->context) return;
  const auto list = site_->context->test_list->Read(start_.ticket->job, reader_);
  re2::StringPiece rest = message;
  re2::StringPiece words;
  std::string named;
  const char* copied = message.data();
  for (std::size_t number = 0; list && RE2::FindAndConsume(&rest, kGivenUp, &words, &number);) {
    if (number >= (*list)->tests.size()) continue;
    named += std::string(copied, words.data()) + "test " + (*list)->tests[number].name;
    copied = words.data() + words.size();
  }
  message = named + copied;
}

bool Attempt::SleepAtJoin() {
  constexpr std::chrono::milliseconds kBetweenLooks{250};
  if (!is_at_test()) return sleeper_.Sleep(stop_.get_token());
  do {
    window_.AnswerAtJoin();
    if (sleeper_.Sleep(stop_.get_token(), kBetweenLooks)) return true;
  } while (!stop_.stop_requested());
  return false;
}

// See schedule/cancelled_tests.cc.
Result<std::optional<Cancellation>> Attempt::FindCancellation() {
  if (!is_at_test() || start_.spec.heap_grants.empty()) return std::nullopt;
  const auto ticket = driver_.Tell([&](schedule::Scheduler& scheduler) { return scheduler.ticket(id().run); });
  if (!ticket) return Fail(ErrorKind::kCancelled, "the attempt has been stopped");
  const std::unique_ptr<TaskLog> chain = TRY(driver_.services().OpenLog(
      *ticket, CancellationChainOf(id().task.number()), std::bind_front(&Attempt::FindLead, this), stop_.get_token()));
  std::optional<Cancellation> cancellation = TRY(chain->ReadCancellation());
  if (!cancellation) return Fail(ErrorKind::kUnavailable, "its cancel has not been logged");
  return cancellation;
}

}  // namespace tine::engine
