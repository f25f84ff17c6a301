#include "tools/dashboard/test_views.h"

#include <ranges>
#include <set>

#include "net/deadline.h"
#include "tools/report/live_tests.h"
#include "tools/report/outcome_text.h"
#include "tools/report/run_digest.h"
#include "tools/report/test_text.h"
#include "tools/report/timeouts.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostTests = 180'000;
constexpr std::size_t kMostGroups = 100;  // Of one run.
constexpr std::size_t kMostInGroup = 10;
constexpr std::size_t kMostBytesOfReasons = 1 << 20;
constexpr std::size_t kMostBytesOfNight = 4 << 20;
constexpr auto kOldestCounts = 1min;

// It keeps the escapes of colours, which the page takes out whole.
std::string ShortReason(const TestCase& test) {
  std::string reason = WholeLetters(FirstErrorOf(test).substr(0, Gist::kMostReasonBytes));
  std::ranges::replace_if(reason, [](unsigned char c) { return c < ' ' && c != '\033'; }, ' ');
  return reason;
}

// What sets a group apart, besides its signature.
std::string KindOf(const TestGroup& group) {
  return fmt::format("{} {}", ToString(group.verdict),
                     std::to_underlying(OwnerOfGroup(group.verdict, *group.members.front().run)));
}

std::string KeyOf(const std::string& kind, const std::string& signature) {
  return HashValues("group of tests", kind, signature).Hex();
}

// What ShareKeys needs of a group.
void AddEvidence(const TestGroup& group, Json& json) {
  constexpr std::size_t kMostBytes = 1024;
  constexpr std::size_t kMostForms = 8;
  if (group.signature.size() > kMostBytes) return;
  std::set<std::string> forms;  // Those with '#' come first.
  for (const TestGroup::Member& member : group.members) {
    forms.insert(EvidenceIn(FirstErrorOf(*member.test)));
    if (forms.size() > kMostForms) forms.erase(std::prev(forms.end()));
  }
  json["kind"] = KindOf(group);
  json["signature"] = group.signature;
  json["evidence"] = forms;
}

Json GroupsJson(std::span<const TestGroup> groups) {
  Json list = Json::array();
  for (const TestGroup& group : groups | std::views::take(kMostGroups)) {
    Json tests = Json::array();
    for (const auto& [its_run, test] : group.members | std::views::take(kMostInGroup)) {
      tests.push_back({{"name", test->label()},
                       {"task", test->task.ToString()},
                       {"word", test->task_word()},
                       {"seed", test->seed ? Json(*test->seed) : Json()},
                       {"new", test->is_new()}});
      // As text, since it may be too large for a number of the page's.
      if (const auto time = SimulatedTimeOf(*test)) tests.back()["simulated_time"] = std::to_string(*time);
    }
    list.push_back({{"verdict", ToString(group.verdict)},
                    {"key", KeyOf(KindOf(group), group.signature)},
                    {"reason", ShortReason(*group.members.front().test)},
                    {"count", group.members.size()},
                    {"new_count", group.new_count},
                    {"new_error", group.is_new_error},
                    {"old_error", group.is_old_error},
                    {"tests", std::move(tests)}});
  }
  return list;
}

Json WaiversJson(const TestCases& tests) {
  std::vector<std::string> lines = DescribeWaivers(tests);
  lines.resize(std::min(lines.size(), kMostGroups));
  return lines;
}

// For the list of runs: its groups, and all that a search should find it by, though those leave it out.
Json FailuresJson(const RunTests& run) {
  const std::vector<TestGroup> groups = GroupFailedTests({&run, 1});
  std::string words;
  for (const TestGroup& group : groups) {
    if (words.size() < kMostBytesOfReasons) words += ShortReason(*group.members.front().test) + "\n";
  }
  std::string names = "\n";
  const auto has_room = [&] { return words.size() + names.size() < kMostBytesOfReasons; };
  for (const TestCase& test : run.tests) {
    if (!test.is_green() && has_room()) names += test.label() + "\n";
  }
  Json list = GroupsJson(groups);
  for (std::size_t i = 0; i < list.size(); ++i) AddEvidence(groups[i], list[i]);
  return {{"groups", std::move(list)},
          {"words", words},
          {"names", names},
          {"has_all_words", has_room()},
          {"waivers", WaiversJson(run.tests)}};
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

Json SecondsLeft(const RunTests& run) {
  return run.time_left ? Json(std::chrono::duration<double>(*run.time_left).count()) : Json();
}

// With no tests, if they have no names or are too many.
Result<RunTests> ReadIfFew(RunService& service, const LiveRun& live) {
  const Manifest& manifest = live.manifest;
  const RunSummary summary = manifest.Summary();
  if (!summary.has_named_tests() ||
      std::max<std::uint64_t>(summary.test_count, manifest.record.step_count) > kMostTests ||
      manifest.record.names.size + manifest.record.text_spans.size > kMostBytesOfNight) {
    return RunTests{summary};
  }
  RunTests run = TRY(ReadCurrentTests(service, live));
  CompareWithLastRun(service, live, run);
  return run;
}

Json RunningJson(const RunTests& run) {
  Json view = FailuresJson(run);
  view.update({{"counts", ""}, {"longest", NameRunning(run.tests)}, {"seconds_left", SecondsLeft(run)}});
  if (!run.tests.empty()) {
    view["counts"] = CountTests(run.tests);
  } else if (run.run.gist.failed_tasks > 0) {
    view["counts"] = Counted(run.run.gist.failed_tasks, "failed task") + " so far";
  }
  return view;
}

Result<Json> ReadRunningJson(RunService& service, RunId id) {
  const LiveRun live = TRY(ReadLiveRun(service, id));
  RunTests run = TRY(ReadIfFew(service, live));
  if (run.tests.empty()) run.run.gist.failed_tasks = TRY(CountFailedTasks(service, live));
  return RunningJson(run);
}

// It takes those that have digests, or are out of reach, out of `runs`.
std::vector<RunTests> TakeDigested(RunService& service, std::vector<RunSummary>& runs) {
  std::set<RunId> out_of_reach;
  std::map<RunId, RunDigest> digests = FetchDigests(service, runs, &out_of_reach);
  std::erase_if(runs, [&](const RunSummary& run) { return digests.contains(run.id) || out_of_reach.contains(run.id); });
  std::vector<RunTests> read;
  for (auto& [id, digest] : digests) read.push_back(std::move(digest.tests));
  return read;
}

}  // namespace

Result<Json> TestsView(RunService& service, const LiveRun& live) {
  const RunTests run = TRY(ReadIfFew(service, live));
  if (run.tests.empty()) return Json();
  return Json{{"rows", RowsOf(run.tests)},
              {"groups", GroupsJson(GroupFailedTests({&run, 1}))},
              {"waivers", WaiversJson(run.tests)},
              {"seconds_left", SecondsLeft(run)}};
}

Result<std::optional<TestCase>> FindTest(RunService& service, const LiveRun& live, const TaskId& task) {
  const TestCases tests = TRY(ReadIfFew(service, live)).tests;
  const auto found = std::ranges::find(tests, task, &TestCase::task);
  return found == tests.end() ? std::nullopt : std::optional(*found);
}

void ShareKeys(Json& ended, Json& running) {
  Signatures signatures;
  std::vector<Json*> groups;
  for (Json* view : {&ended, &running}) {
    for (Json& run : *view) {
      if (run.is_null()) continue;
      for (Json& group : run["groups"]) {
        if (!group.contains("evidence")) continue;
        for (const Json& form : group["evidence"]) signatures.Add(form.get<std::string>());
        groups.push_back(&group);
      }
    }
  }
  for (Json* group : groups) {
    (*group)["key"] =
        KeyOf(group->at("kind").get<std::string>(), signatures.Of(group->at("signature").get<std::string>()));
    group->erase("kind");
    group->erase("signature");
    group->erase("evidence");
  }
}

Json NightOfTests::ViewRunning(RunService& service, std::span<const RunSummary> runs) {
  const MutexLock lock(mutex_);
  auto earlier = std::exchange(running_, {});
  std::multimap<Deadline, RunId> by_age;
  std::vector<RunSummary> due;
  for (const RunSummary& run : runs) {
    if (run.status != RunStatus::kRunning) continue;
    const Deadline asked = (running_[run.id] = std::move(earlier[run.id])).first;
    if (Passed(asked + 1s)) due.push_back(run);
  }
  std::vector<RunTests> digested = TakeDigested(service, due);
  std::ignore = MarkNewFailures(service, digested);
  for (const RunTests& run : digested) running_[run.run.id] = std::pair(After(0s), RunningJson(run));
  for (const auto& [id, known] : running_) by_age.emplace(known.first, id);
  std::set<RunId> to_visit;
  for (const RunSummary& run : due) to_visit.insert(run.id);
  Json view = Json::object();
  const Deadline enough = After(500ms);
  for (std::size_t bytes = 0; const auto& [asked, id] : by_age) {
    Json& known = running_[id].second;
    if (!Passed(enough) && to_visit.contains(id)) {
      running_[id] = std::pair(After(0s), ReadRunningJson(service, id).value_or(Json()));
    } else if (Passed(asked + kOldestCounts)) {
      known = Json();
    }
    if (bytes += Dump(known).size(); bytes > kMostBytesOfNight && !known.is_null()) {
      known.update({{"groups", Json()}, {"words", ""}, {"names", ""}});
    }
    view[ToString(id)] = known;
  }
  return view;
}

Json NightOfTests::View(RunService& service, std::span<const RunSummary> runs) {
  const MutexLock lock(mutex_);
  if (bytes_ > 2 * kMostBytesOfNight) groups_.clear(), bytes_ = 0;
  Json view = Json::object();
  std::vector<RunSummary> unread;
  for (std::size_t bytes = 0; const RunSummary& run : runs | std::views::reverse) {
    if (!MayHaveUnpassedTests(run) || run.gist.tasks == 0) continue;
    view[ToString(run.id)] = Json();
    if (bytes > kMostBytesOfNight) continue;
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
  std::vector<RunSummary> others(runs.begin(), runs.end());
  std::vector<RunTests> read = TakeDigested(service, others);
  for (std::size_t tests = 0; const RunSummary& run : others) {
    if (Passed(enough) || tests > kMostTests / 10) break;
    if (run.gist.tasks > kMostTests) continue;
    if (Result<RunTests> one = ReadUnpassedTests(service, run))
      tests += read.emplace_back(*std::move(one)).tests.size();
  }
  if (!MarkNewFailures(service, read)) return;
  for (const RunTests& one : read) bytes_ += (groups_[one.run.id] = Dump(FailuresJson(one))).size();
}

}  // namespace tine
