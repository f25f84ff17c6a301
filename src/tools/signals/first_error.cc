#include "tools/signals/first_error.h"

#include <re2/re2.h>

#include "abi/tests.h"
#include "execute/judge/line_search.h"
#include "execute/judge/simulator_error.h"
#include "execute/task/step_record.h"
#include "execute/task/test_text.h"
#include "runs/run/test_outcomes.h"
#include "runs/run/text_of_task.h"
#include "tools/signals/write_search.h"

namespace tine {
namespace {

using enum Finding::Kind;
using Ask = std::function<HasWritten()>;

// The end of a line, in a file as its running test has that.
struct LineEnd {
  std::string file;
  std::uint64_t offset = 0;
  std::string bytes;  // Those that come just before. With none, it is enough that the file is so long.
};

constexpr std::uint64_t kMostBytesBeforeStop = 4096;

// Whether the very statement that printed an error ended the task, as at $fatal. That spares the search, and so lets a
// command start from the checkpoint that was taken there. `rest` is all of stdout from that error on.
bool HasStoppedAtOnce(std::string_view rest) {
  static const LazyRE2 kStop = {.pattern_ = R"(%Error: (?:\S*/)?(\S+:\d+): Verilog \$stop\nAborting\.\.\.\n$)",
                                .options_ = RE2::Latin1};
  static const LazyRE2 kAssertion = {.pattern_ = R"(^%(?:Error|Fatal): (?:\S*/)?(\S+:\d+): Assertion failed in )",
                                     .options_ = RE2::Latin1};
  std::string place;
  std::string place_of_stop;
  if (RE2::FullMatch(rest, *kStop, &place_of_stop)) return true;
  return RE2::PartialMatch(rest, *kStop, &place_of_stop) && RE2::PartialMatch(rest, *kAssertion, &place) &&
         place == place_of_stop && rest.find(": Assertion failed in ") == rest.rfind(": Assertion failed in ");
}

class TestErrors {
 public:
  TestErrors(SavedRun& saved, const TestList& list, std::uint32_t number)
      : saved_(saved), name_(list.tests[number].name), setup_(list.setups[list.tests[number].setup]) {}

  // The first of each file.
  Result<std::vector<LineEnd>> Find(const TestOutcome& outcome, std::string& doubt) const {
    Findings findings = outcome.findings.empty() ? TRY(LineOfReason(outcome.reason)) : outcome.findings;
    const bool are_all_waived = AreAllWaived(findings);
    const bool has_other_errors =
        setup_.excuse || std::ranges::any_of(findings, [](auto& one) { return !!one.waiver; });
    std::erase_if(findings, [&](const Finding& one) {
      return one.part != Finding::Part::kMain || (one.waiver && !are_all_waived);
    });
    std::map<std::string, std::uint64_t> firsts;
    for (const Finding& finding : findings) {
      if ((finding.kind != kError && finding.kind != kFailLine) || finding.end_offset == 0) continue;
      std::uint64_t& first = firsts.emplace(finding.file, finding.end_offset).first->second;
      first = std::min(first, finding.end_offset);
    }
    if (firsts.empty() && std::ranges::count(findings, kCount, &Finding::kind) > 0) {
      const auto is_stop = [](const LineSearch::Seen& line) { return line.text.contains("Verilog $stop, ignored"); };
      const std::uint64_t end = has_other_errors ? 0 : TRY(EndOfFirst(kStdoutLog, is_stop));
      if (end > 0) firsts[kStdoutLog] = end;
      if (end == 0) doubt = "its simulator counted errors that have no line in its text or logs";
    }
    if (firsts.contains(kStdoutLog) && TRY(IsFatal(firsts.at(kStdoutLog)))) firsts.erase(kStdoutLog);
    std::vector<LineEnd> ends;
    ends.reserve(firsts.size());
    for (const auto& [file, end_offset] : firsts) ends.push_back(TRY(WhileRunning(file, end_offset - 1)));
    return ends;
  }

 private:
  const FileRef* Saved(const std::string& output) const {
    const auto& files = saved_.manifest().record.files;
    const auto file = files.find(output);
    return file == files.end() ? nullptr : &file->second;
  }

  // How much of that saved file is its text.
  Result<std::uint64_t> TextOfBefore(const std::string& log) const {
    const FileRef* const record = Saved(NameOfBeforeRecord(name_));
    if (record == nullptr || (log != kStdoutLog && log != kStderrLog)) return 0;
    const StepRecord before = TRY(DecodeStepRecord(TRY(saved_.Read(*record))));
    return (log == kStdoutLog ? before.stdout_text : before.stderr_text).size;
  }

  // For the line of stdout that ends there.
  Result<bool> IsFatal(std::uint64_t end_offset) const {
    const FileRef* const file = Saved(name_ + "/" + kStdoutLog);
    const std::uint64_t end = end_offset + TRY(TextOfBefore(kStdoutLog));
    if (file == nullptr || end > file->size || file->size - end > kMostBytesBeforeStop) return false;
    const std::uint64_t begin = end - std::min(end, kMostBytesBeforeStop);
    const Bytes bytes = TRY(FileReader(saved_, *file).ReadRange(begin, file->size - begin, /*chunks_ahead=*/0));
    const std::string_view text = AsText(bytes);
    const std::string_view until_end = text.substr(0, end - begin - 1);
    const std::string_view error = SimulatorErrorWithin(until_end.substr(until_end.rfind('\n') + 1));
    return !error.empty() && HasStoppedAtOnce({error.begin(), text.end()});
  }

  // Earlier rules kept only the reason, which ends with the place of its line.
  Result<Findings> LineOfReason(const std::string& reason) const {
    static const LazyRE2 kPlace = {.pattern_ = R"(\nat (.*):(\d+)$)", .options_ = RE2::Latin1};
    Finding finding = {.kind = kError, .part = FindingOfReason(reason).part};
    if (reason.starts_with("UVM's summary has ") || reason.starts_with(abi::kCountedErrorReason)) finding.kind = kCount;
    if (finding.kind == kCount || finding.part != Finding::Part::kMain) return Findings{finding};
    if (!RE2::PartialMatch(reason, *kPlace, &finding.file, &finding.line)) return Findings();
    finding.end_offset = TRY(EndOfFirst(finding.file, [&](auto& line) { return line.number == finding.line; }));
    if (finding.end_offset > 0) return Findings{finding};
    return Fail(ErrorKind::kBadInput, "the run no longer has {}, in which its first error is; give a time",
                Printable(finding.file));
  }

  // As Finding::end_offset counts. 0 if there is no such line.
  Result<std::uint64_t> EndOfFirst(const std::string& log,
                                   const std::function<bool(const LineSearch::Seen&)>& is_it) const {
    const FileRef* const file = Saved(name_ + "/" + log);
    if (file == nullptr) return 0;
    const std::uint64_t of_before = TRY(TextOfBefore(log));
    std::uint64_t end = 0;
    LineSearch search(std::nullopt, std::nullopt);
    search.TellEachLine([&](const LineSearch::Seen& line) {
      if (end == 0 && line.end_offset > of_before && is_it(line)) end = line.end_offset - of_before;
    });
    search.BeginFile(log);
    const FileReader reader(saved_, *file);
    for (std::uint64_t offset = 0; offset < file->size && end == 0; offset += kChunkBytes) {
      search.Add(AsText(TRY(reader.Chunk(offset / kChunkBytes)).bytes()));
    }
    search.EndFile();
    return end;
  }

  // Its text only grows. A log may have been as long before, with other lines.
  Result<LineEnd> WhileRunning(const std::string& log, std::uint64_t offset) const {
    constexpr std::uint64_t kBytesCompared = 256;
    for (const abi::Stream stream : {abi::Stream::kStdout, abi::Stream::kStderr}) {
      if (log == LogOf(stream)) return LineEnd{TestText::ScratchFileOf(stream), offset};
    }
    LineEnd end = {log, offset};
    for (const std::string text : {kStdoutLog, kStderrLog}) {
      if (log == text + TestText::kOwnSuffix) end.file = text;
    }
    const FileRef* const file = Saved(name_ + "/" + log);
    if (file == nullptr || file->size < offset || setup_.after) return end;  // That step may have changed it.
    const std::uint64_t size = std::min(offset, kBytesCompared);
    end.bytes = AsText(TRY(FileReader(saved_, *file).ReadRange(offset - size, size, /*chunks_ahead=*/0)));
    return end;
  }

  SavedRun& saved_;
  const std::string& name_;
  const TestSetup& setup_;
};

Ask AskForAnyOf(std::vector<LineEnd> ends) {
  if (ends.empty()) return nullptr;
  HasWritten has_written = [ends = std::move(ends)](const Inspector::Subject& task) -> Result<bool> {
    for (const LineEnd& end : ends) {
      const std::uint64_t size = std::max<std::uint64_t>(end.bytes.size(), 1);
      const std::string bytes = TRY(task.read_file(end.file, end.offset - std::min(end.offset, size), size));
      if (bytes.size() == size && bytes.starts_with(end.bytes)) return true;
    }
    return false;
  };
  return [has_written = std::move(has_written)] { return has_written; };
}

HasWritten AskForErrorInText() {
  return [finder = SimulatorErrorFinder(),
          seen_bytes = std::uint64_t{0}](const Inspector::Subject& task) mutable -> Result<bool> {
    TRY(task.visit_own_text(seen_bytes, [&](abi::Stream stream, ByteView text) { finder.Add(stream, AsText(text)); }));
    return finder.is_decided();
  };
}

// For a task that is no test of a list.
Result<bool> MayHaveErrorBeforeItsEnd(SavedRun& saved, const TaskId& task) {
  const RunRecord& record = saved.manifest().record;
  bool has_failed = task.is_root() && record.status == RunStatus::kFailed;
  if (const std::optional<StepNumber> step = saved.StepOf(task)) {
    has_failed = TRY(saved.StepAt(*step)).failure.has_value();
  } else if (const std::optional<Leftover> unjoined = TRY(FindUnjoined(record, task, saved))) {
    has_failed |= unjoined->verdict == Leftover::Verdict::kFailed;
  }
  // In a list, the text of such a task is not kept by itself.
  if (!has_failed || saved.manifest().spec.job.tests) return has_failed;
  std::string rest;  // From its first error on.
  SimulatorErrorFinder finder([&](std::string_view line) {
    const std::string_view kept = rest.empty() ? SimulatorErrorWithin(line) : line;
    if (!kept.empty()) rest.append(kept).push_back('\n');
    return rest.size() > kMostBytesBeforeStop ? line : std::string_view();
  });
  const auto add = [&](const TaskId& writer, abi::Stream stream, ByteView text) -> Result<> {
    if (writer.Name() == task.Name()) finder.Add(stream, AsText(text));
    return finder.is_decided() ? Fail(ErrorKind::kCancelled, "that is enough") : Result<>();
  };
  if (const Result<> read = ReadTextOfTask(saved.manifest(), saved, task, add); !finder.is_decided()) TRY(read);
  return !rest.empty() && !HasStoppedAtOnce(rest);
}

// Null if there is no line to look for.
Result<Ask> AskForFirstError(SavedRun& saved, const TaskId& task, std::string& doubt) {
  const Manifest& manifest = saved.manifest();
  if (!manifest.spec.job.tests || task.depth() != 1) {
    return TRY(MayHaveErrorBeforeItsEnd(saved, task)) ? Ask(AskForErrorInText) : nullptr;
  }
  const TestList list = TRY(ReadTestList(manifest.spec.job, saved));
  if (task.number() >= list.tests.size()) return nullptr;
  const TestOutcome outcome = TRY(ReadTestOutcomes(manifest.record, list, saved))[task.number()];
  if (outcome.verdict == TestOutcome::Verdict::kUnfinished) return nullptr;
  return AskForAnyOf(TRY(TestErrors(saved, list, task.number()).Find(outcome, doubt)));
}

}  // namespace

Result<FirstError> FindFirstError(SavedRun& saved, const TaskId& task, TaskTimeline& timeline) {
  FirstError error;
  const Ask ask = TRY(AskForFirstError(saved, task, error.doubt));
  if (!ask) return error;
  const Result<std::optional<WriteMoment>> written = FindWrite(timeline, ask);
  if (!written && written.error().kind != ErrorKind::kCancelled) {
    return FirstError{.doubt = "the point of its first error could not be found (" + written.error().message + ")"};
  }
  const std::optional<WriteMoment> moment = TRY(written);
  if (!moment) return error;
  return FirstError{.when = {moment->time, std::max<std::uint64_t>(moment->evaluation, 1)},
                    .has_gone_on = !moment->is_last,
                    .is_before_evaluations = moment->evaluation == 0};
}

}  // namespace tine
