#include "tools/dashboard/test_views.h"

#include <ranges>

#include "net/deadline.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostTests = 180'000;
constexpr std::size_t kMostGroups = 100;  // Of one run.
constexpr std::size_t kMostInGroup = 10;
constexpr std::size_t kMostBytesOfReasons = 1 << 20;
constexpr std::size_t kMostBytesOfNight = 4 << 20;

std::string ShortReason(const TestCase& test) { return OneLine(FirstErrorOf(test).substr(0, Gist::kMostReasonBytes)); }

Json GroupsJson(const RunTests& run) {
  Json list = Json::array();
  const std::vector<TestGroup> groups = GroupFailedTests({&run, 1});
  for (const TestGroup& group : groups | std::views::take(kMostGroups)) {
    Json tests = Json::array();
    for (const auto& [its_run, test] : group.members | std::views::take(kMostInGroup)) {
      tests.push_back({{"name", test->label()},
                       {"task", test->task.ToString()},
                       {"word", test->task_word()},
                       {"seed", test->seed ? Json(*test->seed) : Json()},
                       {"new", test->is_new()}});
    }
    list.push_back({{"verdict", ToString(group.verdict)},
                    {"key", HashValues("group of tests", std::string(ToString(group.verdict)), group.signature).Hex()},
                    {"reason", ShortReason(*group.members.front().test)},
                    {"count", group.members.size()},
                    {"new_count", group.new_count},
                    {"new_error", group.is_new_error},
                    {"tests", std::move(tests)}});
  }
  return list;
}

// One string, which takes a fraction of the memory of arrays. Each line has a test's fields, between tabs.
std::string RowsOf(const TestCases& tests) {
  std::string rows;
  std::size_t reason_bytes = 0;
  for (const TestCase& test : tests) {
    const std::string reason = reason_bytes < kMostBytesOfReasons ? ShortReason(test) : "";
    reason_bytes += reason.size();
    const auto time = test.running_for ? test.running_for : test.cpu_time;
    fmt::format_to(std::back_inserter(rows), "{}\t{}\t{:d}\t{}\t{}\t{}\t{:d}\t{}\n", test.task.ToString(),
                   OneLine(test.label()), test.task_word() == test.name, test.seed ? std::to_string(*test.seed) : "",
                   ToString(test.verdict()), time ? std::to_string(*time / 1us) : "", test.is_new(), reason);
  }
  return rows;
}

}  // namespace

Result<Json> TestsView(RunService& service, const Manifest& manifest, BlobSource& blobs) {
  RunTests run{manifest.Summary()};
  if (run.run.test_count == 0 || run.run.test_count > kMostTests) return Json();
  run.tests = TRY(ListTestCases(manifest, blobs));
  std::erase_if(run.tests, [](const TestCase& test) { return test.task.is_root(); });
  std::ignore = MarkNewFailures(service, {&run, 1});
  return Json{{"rows", RowsOf(run.tests)}, {"groups", GroupsJson(run)}};
}

Json NightOfTests::View(RunService& service, std::span<const RunSummary> runs) {
  const MutexLock lock(mutex_);
  if (bytes_ > 2 * kMostBytesOfNight) groups_.clear(), bytes_ = 0;
  Json view = Json::object();
  std::vector<RunSummary> unread;
  for (std::size_t bytes = 0; const RunSummary& run : runs | std::views::reverse) {
    if (!IsFinished(run.status) || run.gist.failed_tasks == 0 || run.test_count == 0 || bytes > kMostBytesOfNight)
      continue;
    if (const auto known = groups_.find(run.id); known != groups_.end()) {
      view[ToString(run.id)] = Json::parse(known->second);
      bytes += known->second.size();
    } else {
      unread.push_back(run);
    }
  }
  ReadSome(service, unread);
  for (const RunSummary& run : unread) {
    if (groups_.contains(run.id)) view[ToString(run.id)] = Json::parse(groups_.at(run.id));
  }
  return view;
}

// A run that cannot be read is still shown, by its first error.
void NightOfTests::ReadSome(RunService& service, std::span<const RunSummary> runs) {
  const Deadline enough = After(1s);
  std::vector<RunTests> read;
  for (std::size_t tests = 0; const RunSummary& run : runs) {
    if (Passed(enough) || tests > kMostTests / 10) break;
    if (run.gist.tasks > kMostTests) continue;
    if (Result<RunTests> one = ReadUnpassedTests(service, run))
      tests += read.emplace_back(*std::move(one)).tests.size();
  }
  if (!MarkNewFailures(service, read)) return;
  for (const RunTests& one : read) bytes_ += (groups_[one.run.id] = Dump(GroupsJson(one))).size();
}

}  // namespace tine
