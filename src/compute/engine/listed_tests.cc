// The parts of Driver and Attempt that are only for the tests of a list.

#include <re2/re2.h>

#include "base/wakeup.h"
#include "compute/engine/attempt.h"
#include "compute/engine/driver.h"
#include "compute/engine/parting_view.h"
#include "compute/engine/save_task.h"
#include "runs/run/cancellations.h"
#include "runs/run/outputs.h"

namespace tine::engine {

namespace {

using namespace std::chrono_literals;

// No reply may be over 128 MiB.
constexpr std::uint64_t kMostPartingBytes = 96 << 20;
// At an abort, of a test that was stopped earlier. Most have ended elsewhere since.
constexpr std::uint64_t kMostBytesOfOldTest = 256 << 10;
constexpr auto kLongestWaitToBeStopped = 15s;

// Only the files that a test has joined are on other nodes. It waits in vain for one of those only once.
class StoppedTestReader final : public SiteReader {
 public:
  StoppedTestReader(Driver& driver, const std::shared_ptr<Site>& site)
      : SiteReader(driver, site, site->ended.get_token()) {}

 private:
  Result<> Ask(const Ref& ref) override {
    return has_given_up_ || ref.origin.empty() || ref.origin.depth() < 2 ? Lost() : SiteReader::Ask(ref);
  }
  Result<> OnSlow(schedule::Duration waited) override {
    has_given_up_ = waited > 1s;
    return has_given_up_ ? Lost() : Result<>();
  }
  static Result<> Lost() { return Fail(ErrorKind::kNotFound, "its node no longer has that"); }

  bool has_given_up_ = false;
};

ViewsOfTests PartFromTests(Site& site, std::optional<std::uint32_t> only, std::uint64_t most_bytes,
                           BlobSource& reader) {
  ViewsOfTests views = site.tests.Part(only);
  const auto is_old = [&](const auto& view) { return view.second.is_old && !only; };
  const auto has_files = [](const auto& view) { return !view.second.whole.empty(); };
  const std::uint64_t share = kMostPartingBytes / std::max<std::uint64_t>(std::ranges::count_if(views, has_files), 1);
  for (auto& view : views) {
    AddPartingBytes(view.second, std::min({most_bytes, share, is_old(view) ? kMostBytesOfOldTest : share}), reader);
  }
  return views;
}

ViewsOfTests ReadWholeFile(const TestLook& look, BlobSource& reader) {
  if (look.wholes.empty() || look.wholes.begin()->second.empty()) return {};
  const auto& [test, files] = *look.wholes.begin();
  const WholeFile& file = files.front();
  const std::uint64_t offset = std::min(look.whole_offset, file.contents.size);
  Result<Bytes> bytes = FileReader(reader, file.contents, file.maker)
                            .ReadRange(offset, std::min(file.contents.size - offset, look.most_bytes));
  if (!bytes) return {};
  ViewsOfTests views;
  views[test].read = *std::move(bytes);
  return views;
}

}  // namespace

ViewsOfTests Driver::LookAtTests(RunId run, std::optional<std::uint32_t> only, const TestLook& look) {
  using enum TestLook::Kind;
  const std::shared_ptr<Site> site = FindSite(run);
  if (!site) return {};
  StoppedTestReader reader(*this, site);
  if (look.kind == kRead) return ReadWholeFile(look, reader);
  if (look.kind == kSave) {
    for (const auto& [test, files] : look.wholes) {
      if (!alone()) SaveFilesOfStoppedTest(*this, site, test, files);
    }
    return {};
  }
  if (look.kind != kParting) return only ? site->tests.Look(only, look) : ViewsOfTests();
  ViewsOfTests views = PartFromTests(*site, only, look.most_bytes, reader);
  // A lead of an earlier release would take a view with no name for a test that has no files.
  const auto ticket = Tell([&](schedule::Scheduler& scheduler) { return scheduler.ticket(run); });
  if (ticket && ticket->level.value_or(kLevelOfFindings) < kLevelOfFindings) {
    std::erase_if(views, [](const auto& view) { return view.second.test.empty(); });
  }
  return views;
}

void Attempt::CloseWindow(bool has_result) {
  site_->tests.Close(id().task.number(), *window_, has_result);
  // Or it would start again before the cancel or the abort that it was ended for.
  if (!has_result && window_->has_parted()) Sleep(kLongestWaitToBeStopped, stop_.get_token());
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
  if (!window_) return sleeper_.Sleep(stop_.get_token());
  do {
    window_->AnswerAtJoin();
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
  // So that they are saved as those of any other test are.
  for (const auto& [name, file] : cancellation->files) TRY(CopyOutput({TaskId(), file}, reader_, *this));
  return cancellation;
}

}  // namespace tine::engine
