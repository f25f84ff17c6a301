#include "tools/dashboard/run_views.h"

#include "data/store/file_cursor.h"
#include "execute/task/test_list.h"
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
std::string FailedTasks(const RunRecord& record, BlobSource& blobs) {
  std::string words;
  if (record.failed_step_count == 0 || record.steps.size > kMostFileBytes) return words;
  std::ignore = VisitSteps(record, blobs, [&](const Step& step) {
    if (step.failure) words += step.task.ToString() + " ";
  });
  return words;
}

Result<Json> EndOfLogs(const RunRecord& record, const std::string& test, BlobSource& blobs) {
  std::string text;
  bool is_whole = true;
  for (const char* log : {kStdoutLog, kStderrLog}) {
    const auto saved = record.files.find(test + "/" + log);
    if (saved == record.files.end()) continue;
    const std::uint64_t size = saved->second.size;
    FileCursor cursor(blobs, saved->second);
    is_whole &= size <= kMostTextBytes;
    for (std::uint64_t left = std::min(size, kMostTextBytes); left > 0;) {
      const ByteView piece = TRY(cursor.ReadUpTo(size - left, left));
      text += AsText(piece);
      left -= piece.size();
    }
  }
  return Json{{"text", text}, {"whole", is_whole}, {"is_end", true}, {"is_pending", !IsFinished(record.status)}};
}

}  // namespace

Result<Json> RunView(RunService& service, RunId run) {
  const Manifest manifest = TRY(service.Describe(run));
  const RunRecord& record = manifest.record;
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
  Json view = RunJson(manifest.Summary());
  view["result"] = ResultJson(manifest);
  view["arguments"] = service.JobOf(manifest).value_or(JobSpec()).arguments;
  view["choice"] = manifest.spec.choice;
  view["tests"] = TRY(TestsView(service, manifest));
  view["epoch"] = manifest.epoch;
  if (record.conflict) view["conflict"] = DescribeConflict(*record.conflict);
  if (record.status == RunStatus::kFailed) view["cause"] = record.cause.reason;

  Activity activity;
  if (!IsFinished(record.status)) {
    activity = TRY(service.Observe(run));
    const Progress& now = activity.progress;
    view["progress"] = {{"forked", now.forked}, {"done", now.done}, {"running", now.running}, {"retried", now.retried}};
    view["waiting_for"] = activity.waiting_for;
  } else {
    view["profile"] = ProfileJson(MakeProfileReport(record.stats, manifest.epoch));
  }
  if (activity.timeline.spans.empty()) activity.timeline = TRY(SavedTimeline(record.stats.timeline, *blobs));
  view["timeline"] = TimelineJson(activity.timeline);
  view["timeline"]["failed"] = FailedTasks(record, *blobs);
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
  const Manifest manifest = TRY(service.Describe(run));
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
  if (manifest.spec.job.tests && task.depth() == 1) {
    const std::vector<ListedTest> tests = TRY(ReadTestList(manifest.spec.job, *blobs)).tests;
    if (task.number() < tests.size()) return EndOfLogs(manifest.record, tests[task.number()].name, *blobs);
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

}  // namespace tine
