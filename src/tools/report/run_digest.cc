#include "tools/report/run_digest.h"

#include <set>

#include "base/memory/budget.h"
#include "runs/run/run_id.h"
#include "tools/report/live_tests.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRunningNamed = 3;
constexpr std::size_t kMostBytes = 256 << 10;
constexpr std::size_t kMostLastRunsKept = 128;

// Sixteen may be read at once.
std::uint64_t MostTests() { return BufferBytes(8 << 20) / 400; }

struct Encoded {
  RunSummary run;
  std::vector<TestCase> tests;
  std::optional<std::chrono::nanoseconds> time_left;
  bool may_have_gone_back = false;
  TINE_FIELDS(run, tests, time_left, may_have_gone_back)
};

TestCases Condense(const RunSummary& run, const TestCases& tests) {
  // A later run's failure is compared with these only if it is known to have been among them.
  const bool names_all = IsFinished(run.status) && run.status != RunStatus::kOk && run.test_count == 0;
  const std::vector<const TestCase*> longest = LongestRunning(tests, kRunningNamed);
  TestCases kept;
  std::map<std::pair<TestVerdict, bool>, TestCase> others;
  for (const TestCase& test : tests) {
    const bool is_plain = test.is_green() && test.unneeded_waiver.empty();
    if (!is_plain || names_all || std::ranges::count(longest, &test) > 0) {
      kept.emplace_back(test).text.clear();
      continue;
    }
    TestCase& stand_in =
        others.try_emplace({test.verdict(), test.is_repeat}, TestCase{.task = test.task, .count = 0}).first->second;
    stand_in.count += test.count;
    stand_in.is_repeat = test.is_repeat;
    stand_in.is_pending = test.is_pending;
    if (test.running_for) stand_in.running_for = -1ns;
  }
  for (auto& [kind, stand_in] : others) kept.push_back(std::move(stand_in));
  return kept;
}

Result<RunDigest> DigestOf(RunService& service, const LiveRun& live, const std::function<const TestCases&()>& before) {
  RunDigest digest{.tests = {.run = live.manifest.Summary()}, .may_have_gone_back = live.may_have_gone_back()};
  RunTests& run = digest.tests;
  if (!run.run.has_named_tests()) {
    run.run.gist.failed_tasks = TRY(CountFailedTasks(service, live));
    return digest;
  }
  run = TRY(ReadCurrentTests(service, live));
  if (run.run.status == RunStatus::kRunning && run.run.test_count > 0) SetTimeLeft(live, before(), run);
  run.tests = Condense(run.run, run.tests);
  return digest;
}

}  // namespace

std::map<RunId, RunDigest> FetchDigests(RunService& service, std::span<const RunId> runs,
                                        std::set<RunId>* out_of_reach) {
  constexpr std::size_t kMostLateVisited = 8;
  const Deadline give_up = After(5s);
  std::map<RunId, RunDigest> digests;
  std::vector<RunId> late(runs.begin(), runs.end());
  for (int tries = 1;; ++tries) {
    const std::vector<RunId> asked = std::exchange(late, {});
    for (const auto& [run, bytes] : service.ReadDigestsOf(asked)) {
      if (bytes.empty()) late.push_back(run);
      Result<Encoded> one = Decode<Encoded>(bytes, "digest");
      if (!one) continue;
      TestCases tests(std::make_move_iterator(one->tests.begin()), std::make_move_iterator(one->tests.end()));
      digests[run] = {.tests = {.run = std::move(one->run), .tests = std::move(tests), .time_left = one->time_left},
                      .may_have_gone_back = one->may_have_gone_back};
    }
    if (late.size() <= kMostLateVisited) return digests;
    if (Passed(give_up) || (tries > 1 && late.size() == asked.size())) break;
  }
  if (out_of_reach != nullptr) out_of_reach->insert(late.begin(), late.end());
  return digests;
}

std::map<RunId, RunDigest> FetchDigests(RunService& service, std::span<const RunSummary> runs,
                                        std::set<RunId>* out_of_reach) {
  std::vector<RunId> wanted;
  for (const RunSummary& run : runs) {
    if (NeedsDigest(run)) wanted.push_back(run.id);
  }
  std::map<RunId, RunDigest> digests = FetchDigests(service, wanted, out_of_reach);
  for (const RunSummary& run : runs) {
    const auto digest = digests.find(run.id);
    if (digest == digests.end() || !IsFinished(run.status)) continue;
    // The node that made it may have missed some change.
    RunSummary& own = digest->second.tests.run;
    own.status == run.status ? void(own = run) : void(digests.erase(digest));
  }
  return digests;
}

Result<RunDigest> ReadDigest(RunService& service, const RunSummary& run) {
  if (run.status != RunStatus::kRunning) return RunDigest{.tests = TRY(ReadUnpassedTests(service, run))};
  TestCases before;
  return DigestOf(service, TRY(ReadLiveRun(service, run.id)),
                  [&]() -> const TestCases& { return before = ReadLastTests(service, run).value_or(TestCases()); });
}

Result<Bytes> DigestMaker::Make(RunService& service, RunId run) {
  const auto too_large = [&] { return Fail(ErrorKind::kNotFound, "run {} is too large for a digest", ToString(run)); };
  const RunSummary listed = TRY(service.Summarise(run));
  if (std::max<std::uint64_t>(listed.test_count, listed.gist.tasks) > MostTests()) return too_large();
  const LiveRun live = TRY(ReadLiveRun(service, run));
  const RunRecord& record = live.manifest.record;
  if (live.manifest.Summary().has_named_tests() &&
      (record.step_count > MostTests() || record.names.size + record.text_spans.size > 100 * MostTests())) {
    return too_large();
  }
  std::shared_ptr<const TestCases> before;
  const RunDigest digest =
      TRY(DigestOf(service, live, [&]() -> const TestCases& { return *(before = LastTestsOf(service, listed)); }));
  const RunTests& made = digest.tests;
  Bytes bytes = Encode(Encoded{.run = made.run,
                               .tests = {made.tests.begin(), made.tests.end()},
                               .time_left = made.time_left,
                               .may_have_gone_back = digest.may_have_gone_back});
  if (bytes.size() > kMostBytes) return too_large();
  return bytes;
}

std::shared_ptr<const TestCases> DigestMaker::LastTestsOf(RunService& service, const RunSummary& run) {
  {
    const MutexLock lock(mutex_);
    std::erase_if(last_tests_, [](const auto& one) { return Passed(one.second.first); });
    if (const auto known = last_tests_.find(run.id); known != last_tests_.end()) return known->second.second;
  }
  Result<TestCases> read = ReadLastTests(service, run, MostTests());
  const Deadline until = After(read ? 60s : 5s);
  const auto tests = std::make_shared<const TestCases>(read ? *std::move(read) : TestCases());
  const MutexLock lock(mutex_);
  std::uint64_t count = tests->size();
  for (const auto& [id, known] : last_tests_) count += known.second->size();
  if (count <= 8 * MostTests() && last_tests_.size() < kMostLastRunsKept) last_tests_[run.id] = {until, tests};
  return tests;
}

}  // namespace tine
