#include "tools/dashboard/run_views.h"

#include <fnmatch.h>

#include <boost/algorithm/string/replace.hpp>

#include "data/store/file_cursor.h"
#include "execute/task/coverage_sum.h"
#include "execute/task/test_list.h"
#include "runs/run/run_id.h"
#include "runs/run/text_of_task.h"
#include "tools/dashboard/error_in_log.h"
#include "tools/dashboard/test_views.h"
#include "tools/report/outcome_text.h"
#include "tools/report/profile.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostFileBytes = 8 << 20;  // 180,000 steps or so.
constexpr std::size_t kStepsInPage = 25;
constexpr std::size_t kMostTextBytes = 64 << 10;

Result<> CheckSize(const FileRef& file, std::string_view instead) {
  if (file.size <= kMostFileBytes) return {};
  return Fail(ErrorKind::kBadInput, "that is too much for the page; use `tine {}`", instead);
}

Result<Timeline> SavedTimeline(const FileRef& file, BlobSource& blobs) {
  if (file.size == 0 || file.size > kMostFileBytes) return Timeline();
  return Decode<Timeline>(TRY(FileReader(blobs, file).ReadAll()), "timeline",
                          TimelineBuilder::kMostSpans * sizeof(Span));
}

// Each column is one string of words, which takes a fraction of the memory of arrays. Times are in microseconds.
Json TimelineJson(const Timeline& timeline) {
  const auto column = [&](auto of) {
    std::string words;
    for (const Span& span : timeline.spans) fmt::format_to(std::back_inserter(words), "{} ", std::invoke(of, span));
    return words;
  };
  Json json = {{"length", timeline.length.count()}, {"complete", timeline.complete}};
  json["tasks"] = column([](const Span& span) { return span.task.ToString(); });
  json["nodes"] = column([](const Span& span) { return std::to_underlying(span.node); });
  json["lanes"] = column(&Span::lane);
  json["kinds"] = column([](const Span& span) { return std::to_underlying(span.kind); });
  json["attempts"] = column(&Span::attempts);
  json["starts"] = column([](const Span& span) { return span.start.count(); });
  json["lengths"] = column([](const Span& span) { return span.length.count(); });
  return json;
}

// They only colour the timeline, which can do without.
std::string FailedTasks(const LiveRun& run, BlobSource& blobs) {
  const RunRecord& record = run.manifest.record;
  std::string words;
  for (const ChildState& child : run.activity.children) {
    if (child.failure) words += TaskId::Root().Child(child.number).ToString() + " ";
  }
  if (record.failed_leftover_count > 0 && record.leftovers.size <= kMostFileBytes) {
    for (const Leftover& one : ReadLeftovers(record, blobs).value_or(std::vector<Leftover>())) {
      if (one.verdict == Leftover::Verdict::kFailed) words += TaskId::Root().Child(one.first).ToString() + " ";
    }
  }
  if (record.failed_step_count == 0 || record.steps.size > kMostFileBytes) return words;
  std::ignore = VisitSteps(record, blobs, [&](const Step& step) {
    if (step.failure) words += step.task.ToString() + " ";
  });
  return words;
}

std::string_view FromFirstWholeLetter(std::string_view text) {
  for (int i = 0; i < 3 && !text.empty() && (text[0] & 0xC0) == 0x80; ++i) text.remove_prefix(1);
  return text;
}

Result<std::string> EndOf(const FileRef& file, BlobSource& blobs) {
  std::string text;
  FileCursor cursor(blobs, file);
  for (std::uint64_t left = std::min(file.size, kMostTextBytes); left > 0;) {
    const ByteView piece = TRY(cursor.ReadUpTo(file.size - left, left));
    text += AsText(piece);
    left -= piece.size();
  }
  return text.size() < file.size ? std::string(FromFirstWholeLetter(text)) : text;
}

// The record of a list's run that is going on has no test's text. This adds one's, and says whether that has ended.
Result<bool> AddTextOfEndedTest(RunService& service, const TaskId& task, const std::string& name, Manifest& manifest) {
  const std::optional<TestLogs> logs = TRY(service.FetchTestLogs(manifest, task.number()));
  if (!logs) return false;
  manifest.record.files[name + "/" + kStdoutLog] = logs->stdout_text;
  manifest.record.files[name + "/" + kStderrLog] = logs->stderr_text;
  return true;
}

// The ends of its logs, if it is running.
std::optional<ViewOfTest> LookAtRunningTest(RunService& service, const Manifest& manifest, const TaskId& task) {
  if (manifest.record.status != RunStatus::kRunning) return std::nullopt;
  const TestLook look{.kind = TestLook::Kind::kEnds, .most_bytes = 2 * kMostTextBytes};
  return service.AskOfTest(manifest, {.number = task.number(), .look = look}).value_or(TestReply()).view;
}

// Those of `tine replay`, `debug` and `logs` that would not refuse the task. None, until the run has ended.
Result<Json> VerbsFor(const Manifest& manifest, const TaskId& task, BlobSource& blobs) {
  const RunRecord& record = manifest.record;
  if (!IsFinished(record.status) || record.stats.tasks == 0) return Json::array();
  if (task.is_root() && manifest.spec.job.tests && !TRY(ReadTestList(manifest.spec.job, blobs)).boot) {
    return Json::array({"replay", "logs"});
  }
  if (task.is_root() || record.steps.size > kMostFileBytes || TRY(HasStepOf(task.Name(), record, blobs))) {
    const bool is_within_test = manifest.spec.job.tests && task.depth() > 1;
    return is_within_test ? Json::array({"replay", "debug"}) : Json::array({"replay", "debug", "logs"});
  }
  if (task.depth() > 1 && !record.conflict) return Json::array();
  if (TRY(HasTextOf(task, record, blobs))) return Json::array({"debug", "logs"});
  const bool was_forked = task.depth() == 1 && task.number() < record.children_forked.value_or(0);
  return was_forked ? Json::array({"debug"}) : Json::array();
}

Result<Json> EndOfLogs(const RunRecord& record, const std::string& test, BlobSource& blobs) {
  std::string text;
  bool is_whole = true;
  for (const char* log : {kStdoutLog, kStderrLog}) {
    const auto saved = record.files.find(test + "/" + log);
    if (saved == record.files.end()) continue;
    is_whole &= saved->second.size <= kMostTextBytes;
    text += TRY(EndOf(saved->second, blobs));
  }
  return Json{{"text", text}, {"whole", is_whole}, {"is_end", true}};
}

Json LogJson(std::string_view name, std::string_view end, std::uint64_t size) {
  if (end.size() < size) end.remove_prefix(end.substr(0, end.size() / 2).find('\n') + 1);  // Part of a line.
  if (end.size() < size) end = FromFirstWholeLetter(end);
  return {{"name", name}, {"text", end}, {"bytes", size}, {"whole", end.size() == size}};
}

// Its text, the files that its list calls `logs`, and others that end in .log. Only the first few have text.
Json LogsOfTest(const RunRecord& record, const ListedTest& test, const TestSetup& setup, BlobSource& blobs) {
  constexpr std::size_t kMostLogs = 1000;
  constexpr std::size_t kMostWithText = 8;
  std::vector<std::string> globs = {kStdoutLog, kStderrLog};
  for (const std::string& log : setup.logs)
    globs.push_back(boost::replace_all_copy(log, "{seed}", std::to_string(test.seed)));
  globs.emplace_back("*.log");
  const std::string folder = test.name + "/";
  std::set<std::string> seen;
  Json logs = Json::array();
  for (const std::string& glob : globs) {
    for (auto file = record.files.lower_bound(folder);
         file != record.files.end() && file->first.starts_with(folder) && logs.size() < kMostLogs; ++file) {
      const std::string name = file->first.substr(folder.size());
      const bool matches = name == glob || fnmatch(glob.c_str(), name.c_str(), FNM_PATHNAME | FNM_LEADING_DIR) == 0;
      if (!matches || file->second.size == 0 || !seen.insert(name).second) continue;
      if (logs.size() >= kMostWithText) {
        logs.push_back({{"name", name}, {"bytes", file->second.size}});
        continue;
      }
      const Result<std::string> end = EndOf(file->second, blobs);
      logs.push_back(end ? LogJson(name, *end, file->second.size)
                         : Json{{"name", name}, {"error", end.error().message}});
    }
  }
  return logs;
}

// Its text comes first.
Json LogsOfView(const ViewOfTest& view) {
  Json logs = Json::array();
  const auto add = [&](const std::string& name) {
    const auto log = view.files.find(name);
    if (log == view.files.end() || log->second.file_bytes == 0) return;
    logs.push_back(LogJson(name, AsText(log->second.bytes), log->second.file_bytes));
  };
  for (const char* name : {kStdoutLog, kStderrLog}) add(name);
  for (const auto& [name, log] : view.files) {
    if (name != kStdoutLog && name != kStderrLog) add(name);
  }
  return logs;
}

Result<Json> LogsOf(RunService& service, Manifest& manifest, const TaskId& task, BlobSource& blobs) {
  if (manifest.spec.job.tests && task.depth() == 1) {
    const TestList list = TRY(ReadTestList(manifest.spec.job, blobs));
    if (task.number() >= list.tests.size()) return Json::array();
    const ListedTest& test = list.tests[task.number()];
    if (!IsFinished(manifest.record.status) && !TRY(AddTextOfEndedTest(service, task, test.name, manifest))) {
      return LogsOfView(LookAtRunningTest(service, manifest, task).value_or(ViewOfTest()));
    }
    return LogsOfTest(manifest.record, test, list.setups[test.setup], blobs);
  }
  TRY(CheckSize(manifest.record.text_spans, "logs"));
  std::string end;
  FileRef read;
  const auto add = [&](const TaskId& /*writer*/, abi::Stream /*stream*/, ByteView more) -> Result<> {
    end += AsText(more);
    if (end.size() > 2 * kMostTextBytes) end.erase(0, end.size() - kMostTextBytes);
    read.size += more.size();
    return CheckSize(read, "logs");
  };
  TRY(ReadText(manifest.record, blobs, add, {}, task));
  return end.empty() ? Json::array() : Json::array({LogJson("text", end, read.size)});
}

Result<std::string> ClockOf(const JobSpec& job, const TaskId& test, BlobSource& blobs) {
  const TestList list = TRY(ReadTestList(job, blobs));
  return test.number() < list.tests.size() ? list.setups[list.tests[test.number()].setup].clock : "";
}

// For a task that has no name.
Result<TestCase> CaseOfTask(const LiveRun& run, const TaskId& task, BlobSource& blobs) {
  const Manifest& manifest = run.manifest;
  const RunRecord& record = manifest.record;
  TestCase test = {.task = task};
  bool has_ended = task.is_root() && (record.status == RunStatus::kOk || record.status == RunStatus::kFailed);
  if (has_ended && record.status == RunStatus::kFailed) test.failure = record.reason;
  TRY(CheckSize(record.steps, "steps"));
  TRY(VisitSteps(record, blobs, [&](const Step& step) {
    if (step.task != task) return;
    has_ended = true;
    test.failure = step.WhyNotPassed();
  }));
  if (test.failure && record.cause.task == task) test.failure = record.cause.reason;  // With its simulator's error.
  if (has_ended) return test;
  if (IsFinished(record.status) && !task.is_root())
    return Fail(ErrorKind::kNotFound, "run {} joined no task {}", ToString(manifest.id), task.ToString());
  if (IsFinished(record.status)) {
    test.error = record.reason;
    return test;
  }
  const auto& [children, spans] = std::tie(run.activity.children, run.activity.timeline.spans);
  const auto child =
      task.depth() == 1 ? std::ranges::find(children, task.number(), &ChildState::number) : children.end();
  if (child != children.end() && child->has_ended) {
    test.failure = child->failure;
    return test;
  }
  if (!task.is_root() && child == children.end() && std::ranges::count(spans, task, &Span::task) == 0) {
    return Fail(ErrorKind::kNotFound, "run {} knows of no task {} so far", ToString(manifest.id), task.ToString());
  }
  test.is_pending = true;
  if (record.status == RunStatus::kRunning) test.running_for.emplace();
  return test;
}

}  // namespace

Result<Json> RunView(RunService& service, RunId run) {
  LiveRun live = TRY(ReadLiveRun(service, run));
  const Manifest& manifest = live.manifest;
  const RunRecord& record = manifest.record;
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
  Json view = RunJson(manifest.Summary());
  view["result"] = ResultJson(manifest);
  view["arguments"] = service.JobOf(manifest).value_or(JobSpec()).arguments;
  view["choice"] = manifest.spec.choice;
  if (const auto baseline = manifest.spec.baseline; baseline > RunId{}) view["baseline"] = ToString(*baseline);
  const Result<> counted = [&]() -> Result<> {
    view["failed_tasks"] = TRY(CountFailedTasks(service, live));
    view["tests"] = TRY(TestsView(service, live));
    return {};
  }();
  if (IsFinished(record.status)) TRY(counted);
  if (!counted) view.update({{"failed_tasks", Json()}, {"tests", Json()}, {"why_unknown", counted.error().message}});
  view["has_coverage"] = record.files.contains(kCoverageSumName);
  view["epoch"] = manifest.epoch;
  if (record.conflict) view["conflict"] = DescribeConflict(*record.conflict);
  if (record.status == RunStatus::kFailed) view["cause"] = record.cause.reason;

  Activity& activity = live.activity;
  if (!IsFinished(record.status)) {
    const std::chrono::duration<double> so_far = WallClock() - std::max(manifest.spec.submit_time, manifest.start_time);
    view["seconds_so_far"] = record.status == RunStatus::kRunning ? std::max(so_far.count(), 0.0) : 0.0;
    const Progress& now = activity.progress;
    view["progress"] = {{"forked", now.forked}, {"done", now.done}, {"running", now.running}, {"retried", now.retried}};
    view["waiting_for"] = activity.waiting_for;
  } else {
    view["profile"] = ProfileJson(MakeProfileReport(record.stats, manifest.epoch));
  }
  if (activity.timeline.spans.empty()) activity.timeline = TRY(SavedTimeline(record.stats.timeline, *blobs));
  view["timeline"] = TimelineJson(activity.timeline);
  view["timeline"]["failed"] = FailedTasks(live, *blobs);
  return view;
}

Result<Json> StepsView(RunService& service, RunId run, bool only_failed, std::size_t skip) {
  const Manifest manifest = TRY(service.Describe(run));
  TRY(CheckSize(manifest.record.steps, "steps"));
  Json page = Json::array();
  std::uint64_t number = 0;
  std::size_t total = 0;
  TRY(VisitSteps(manifest.record, *TRY(service.OpenBlobs(manifest)), [&](const Step& step) {
    ++number;
    if (only_failed && !step.failure) return;
    if (total++ >= skip && page.size() < kStepsInPage) page.push_back(StepJson(number, step));
  }));
  return Json{{"total", total}, {"page_size", kStepsInPage}, {"steps", std::move(page)}};
}

Result<Json> TextView(RunService& service, RunId run, const TaskId& task) {
  Manifest manifest = TRY(service.Describe(run));
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
  const bool is_going = !IsFinished(manifest.record.status);
  if (manifest.spec.job.tests && task.depth() == 1) {
    const std::vector<ListedTest> tests = TRY(ReadTestList(manifest.spec.job, *blobs)).tests;
    if (task.number() < tests.size()) {
      const std::string& name = tests[task.number()].name;
      const bool is_pending = is_going && !TRY(AddTextOfEndedTest(service, task, name, manifest));
      Json view = TRY(EndOfLogs(manifest.record, name, *blobs));
      view["is_pending"] = is_pending;
      if (const auto running = is_pending ? LookAtRunningTest(service, manifest, task) : std::nullopt) {
        for (const Json& log : LogsOfView(*running)) {
          if (log["name"] != kStdoutLog && log["name"] != kStderrLog) continue;
          view["text"] = view["text"].get<std::string>() + log["text"].get<std::string>();
          view["whole"] = view["whole"] && log["whole"];
        }
      }
      return view;
    }
  }
  TRY(CheckSize(manifest.record.text_spans, "logs"));
  std::string text;
  const auto add = [&](const TaskId& /*writer*/, abi::Stream /*stream*/, ByteView more) -> Result<> {
    text += AsText(more).substr(0, kMostTextBytes - text.size());
    return text.size() < kMostTextBytes ? Result<>() : Fail(ErrorKind::kCancelled, "enough");
  };
  const Result<> read = ReadText(manifest.record, *blobs, add, {}, task);
  if (text.size() < kMostTextBytes) TRY(read);
  return Json{{"text", text}, {"whole", read.has_value()}};
}

Result<Json> VerbsView(RunService& service, RunId run, const TaskId& task) {
  const Manifest manifest = TRY(service.Describe(run));
  return VerbsFor(manifest, task, *TRY(service.OpenBlobs(manifest)));
}

Result<Json> TestView(RunService& service, RunId run, const TaskId& task) {
  LiveRun live = TRY(ReadLiveRun(service, run));
  Manifest& manifest = live.manifest;
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
  std::optional<TestCase> test = TRY(FindTest(service, live, task));
  if (!test) test = TRY(CaseOfTask(live, task, *blobs));
  Json view = TestJson(*test);
  view["run"] = RunJson(manifest.Summary());
  view["has_run_ended"] = IsFinished(manifest.record.status);
  view["word"] = test->task_word();
  view["new"] = test->is_new();
  view["verbs"] = TRY(VerbsFor(manifest, task, *blobs));
  const bool is_listed = manifest.spec.job.tests && task.depth() == 1;
  const bool is_within_reach = is_listed && test->verdict() != TestVerdict::kWaiting;
  view["can_replay"] = IsFinished(manifest.record.status) || (is_within_reach && !test->is_pending);
  if (!IsFinished(manifest.record.status) && is_listed) {
    if (is_within_reach) view["verbs"].push_back("debug");
    view["verbs"].push_back("logs");
    if (test->is_pending) view["verbs"].push_back("cancel");
  }
  const Result<Json> logs = LogsOf(service, manifest, task, *blobs);
  view["logs"] = logs ? *logs : Json::array({{{"name", "text"}, {"error", logs.error().message}}});
  if (is_listed && !test->reason().empty()) OpenAtError(manifest.record, *test, *blobs, view["logs"]);
  if (is_listed) view["clock"] = TRY(ClockOf(manifest.spec.job, task, *blobs));
  return view;
}

}  // namespace tine
