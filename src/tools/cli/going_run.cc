#include "tools/cli/going_run.h"

#include <thread>

#include "base/quoted.h"
#include "data/store/blobs_over.h"
#include "execute/task/cancelled_test.h"
#include "net/deadline.h"
#include "tools/cli/job.h"
#include "tools/report/live_tests.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kPatience = 60s;  // It outlasts a change of lead.
constexpr auto kPause = 100ms;

// Until it gives something, or an error that is not worth another try.
template <class T>
Result<T> Insist(const std::function<Result<T>()>& work) {
  for (const Deadline give_up = After(kPatience);; std::this_thread::sleep_for(kPause)) {
    Result<T> result = work();
    if (result || result.error().kind != ErrorKind::kUnavailable || Passed(give_up)) return result;
  }
}

Result<TestCase> ReadTest(RunService& service, const LiveRun& live, std::uint32_t number) {
  return std::move(TRY(ReadCurrentTests(service, live)).tests.at(number));
}

bool IsCancelled(const TestCase& test) { return test.error && test.error->starts_with(kCancelledBy); }

Leftover LeftoverOf(const TestCase& test) {
  using enum Leftover::Verdict;
  const Leftover::Verdict verdict = test.is_pending ? kUnfinished : test.is_green() ? kPassed : kFailed;
  return {test.task.number(), 1, verdict, test.reason(),
          TestEnd{.timed_out = test.timed_out, .is_cancelled = IsCancelled(test)}};
}

Result<std::unique_ptr<SavedRun>> OpenAsItIs(RunService& service, RunId run, const std::string& word,
                                             const SavedRun* neighbour) {
  const LiveRun live = TRY(ReadLiveRun(service, run));
  const Manifest& going = live.manifest;
  const std::optional<TaskId> id = TaskId::Parse(word);
  if (going.record.status != RunStatus::kRunning || (id && id->is_root()))
    return SavedRun::Open(service, run, neighbour);
  const TestInList listed = TRY(FindListedTest(service, going, id ? id->AncestorAt(1).ToString() : word));
  // In this order, so that the log has all that the verdict rests on.
  const TestCase test = TRY(ReadTest(service, live, listed.number));
  if (test.verdict() == TestVerdict::kWaiting) {
    return Fail(ErrorKind::kBadInput, "test {} is waiting for a slot; try again once `tine tests {}` shows it running",
                Quoted(listed.name), ToString(run));
  }
  const auto files = std::make_shared<BlobsOver>(TRY(service.OpenBlobs(going)));
  Manifest manifest{.id = run, .epoch = going.epoch, .spec = going.spec, .record = {.status = RunStatus::kAborted}};
  manifest.spec.job = TRY(service.JobOf(going));
  if (going.spec.given_log) {
    manifest.input_log = *going.spec.given_log;
  } else {
    const TestRequest request{.kind = TestRequest::Kind::kInputLog, .number = listed.number};
    manifest.input_log = TRY(WriteFile(*files, TRY(service.AskOfTest(going, request)).input_log));
  }
  RunRecord& record = manifest.record;
  record.children_forked = manifest.spec.test_count;
  record.leftovers = TRY(WriteFile(*files, Encode(LeftoverOf(test))));
  // Its first error is found in its text.
  if (const auto logs = test.is_pending ? std::nullopt : TRY(service.FetchTestLogs(going, listed.number))) {
    record.files[listed.name + "/" + kStdoutLog] = logs->stdout_text;
    record.files[listed.name + "/" + kStderrLog] = logs->stderr_text;
  }
  return SavedRun::OpenGoing(std::move(manifest), files, neighbour);
}

}  // namespace

Result<TestInList> FindListedTest(RunService& service, const Manifest& manifest, const std::string& word) {
  const std::string run = ToString(manifest.id);
  if (!manifest.spec.job.tests) {
    return Fail(ErrorKind::kBadInput, "run {} has no list of tests, and that is only for a test of one", run);
  }
  const std::optional<TestInList> test =
      TRY(FindTestInList(manifest.spec.job, *TRY(service.OpenBlobs(manifest)), word));
  if (test) return *test;
  return Fail(ErrorKind::kNotFound, "run {0} has no test {1}; `tine tests {0}` lists those it has", run,
              TaskId::Parse(word) ? word : Quoted(word));
}

Result<std::unique_ptr<SavedRun>> OpenRunOfTask(RunService& service, RunId run, const std::optional<std::string>& task,
                                                const SavedRun* neighbour) {
  if (!task) return SavedRun::Open(service, run, neighbour);
  const RunSummary summary = TRY(service.Summarise(run));
  if (IsFinished(summary.status) || summary.test_count == 0) return SavedRun::Open(service, run, neighbour);
  return Insist<std::unique_ptr<SavedRun>>([&] { return OpenAsItIs(service, run, *task, neighbour); });
}

Result<bool> CancelTest(RunService& service, RunId run, const TestInList& test) {
  constexpr auto kPatienceToBeShown = 10s;
  const auto cancel = [&]() -> Result<bool> {
    const Manifest manifest = TRY(service.Describe(run));
    if (IsFinished(manifest.record.status)) return IsCancelled(TRY(ReadTest(service, {manifest}, test.number)));
    if (manifest.record.status == RunStatus::kQueued) {
      return Fail(ErrorKind::kBadInput, "run {} is still queued; cancel all of it, or that test once the run has begun",
                  ToString(run));
    }
    const TestRequest request{.kind = TestRequest::Kind::kCancel, .number = test.number, .user = UserName()};
    return TRY(service.AskOfTest(manifest, request)).is_cancelled;
  };
  if (!TRY(Insist<bool>(cancel))) return false;
  // That takes as long as a shared boot does.
  for (const Deadline give_up = After(kPatienceToBeShown); !Passed(give_up); std::this_thread::sleep_for(kPause)) {
    const Result<LiveRun> live = ReadLiveRun(service, run);
    const Result<TestCase> shown = live ? ReadTest(service, *live, test.number) : std::unexpected(live.error());
    if (shown && !shown->is_pending) break;
  }
  return true;
}

}  // namespace tine
