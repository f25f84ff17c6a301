#include "tools/signals/first_error.h"

#include <re2/re2.h>

#include "execute/judge/simulator_error.h"
#include "execute/task/test_list.h"
#include "runs/run/text_of_task.h"

namespace tine {
namespace {

// The line that a reason quotes, which is a log's or one that matches `fail`.
std::string LineQuotedBy(const std::string& reason) {
  static const RE2 kQuote(R"(^(?:a line matches fail: |.*?, for )(.*))", RE2::Latin1);
  std::string line = reason;
  RE2::PartialMatch(reason, kQuote, &line);
  // A bench's own line that starts with a bare number may well mean an index.
  static const RE2 kBareNumber(R"(^ *\d+ *[\]:])", RE2::Latin1);
  return RE2::PartialMatch(line, kBareNumber) ? reason : line;
}

// With its time stamp, which the reason for the failure lacks.
Result<std::string> FirstErrorLineOf(SavedRun& saved, const TaskId& task, const std::string& reason) {
  constexpr std::size_t kBytesInAnyReason = 1000;
  // A listed test's reason quotes its error, which may follow some that are excused or waived.
  const bool is_quoted = saved.manifest().spec.job.tests.has_value();
  SimulatorErrorFinder finder([&](std::string_view line) {
    const std::string_view error = SimulatorErrorWithin(line).substr(0, kBytesInAnyReason);
    return error.empty() || (is_quoted && !reason.contains(error)) ? "" : line;
  });
  const auto add = [&](const TaskId& /*task*/, abi::Stream stream, ByteView text) -> Result<> {
    finder.Add(stream, AsText(text));
    return finder.is_decided() ? Fail(ErrorKind::kCancelled, "that is enough") : Result<>();
  };
  if (const Result<> read = ReadTextOfTask(saved.manifest(), saved, task, add); !finder.is_decided()) TRY(read);
  const std::string line = std::move(finder).Finish();
  return line.empty() ? LineQuotedBy(reason) : line;
}

// With `clock`, its time is not the simulator's.
Result<bool> HasOwnClock(SavedRun& saved, const TaskId& task) {
  const JobSpec& job = saved.manifest().spec.job;
  if (!job.tests || task.is_root()) return false;
  const TestList list = TRY(ReadTestList(job, saved));
  const std::uint32_t number = task.AncestorAt(1).number();
  return number < list.tests.size() && !list.setups[list.tests[number].setup].clock.empty();
}

}  // namespace

std::optional<std::uint64_t> TimeInError(std::string_view line, std::int32_t time_exponent) {
  static const RE2 kTime(R"((?:^ *[[@]?|UVM_(?:ERROR|FATAL)[^@\n]*@) *(\d{1,19})(?:\.(\d+))? *([munpf]?s)? *[\]:])",
                         RE2::Latin1);
  static const RE2 kTimeWithUnit(R"(@ *(\d{1,19})(?:\.(\d+))? *([munpf]?s):)", RE2::Latin1);
  constexpr auto kUnits = std::to_array<std::string_view>({"s", "ms", "us", "ns", "ps", "fs"});
  std::string whole, fraction, unit;
  const auto has = [&](const RE2& time) { return RE2::PartialMatch(line, time, &whole, &fraction, &unit); };
  if ((!has(kTime) && !has(kTimeWithUnit)) || (unit.empty() && !fraction.empty())) return std::nullopt;
  const std::int64_t shift = unit.empty() ? 0 : -3 * (std::ranges::find(kUnits, unit) - kUnits.begin()) - time_exponent;
  std::string digits = "0" + whole + fraction;
  digits.resize(std::clamp<std::int64_t>(1 + std::ssize(whole) + shift, 1, 64), '0');
  std::uint64_t time = 0;
  return RE2::FullMatch(digits, R"((\d+))", &time) && time != probe::kNever ? std::optional(time) : std::nullopt;
}

Result<std::optional<std::uint64_t>> TimeOfEarlyError(SavedRun& saved, const TaskId& task, TaskTimeline& timeline) {
  const RunRecord& record = saved.manifest().record;
  std::optional<std::string> reason;
  if (const std::optional<StepNumber> step = saved.StepOf(task)) reason = TRY(saved.StepAt(*step)).failure;
  if (const std::optional<Leftover> unjoined = reason ? std::nullopt : TRY(FindUnjoined(record, task, saved))) {
    if (unjoined->verdict == Leftover::Verdict::kFailed) reason = unjoined->reason;
  }
  if (task.is_root() && record.status == RunStatus::kFailed) reason = record.cause.reason;
  if (!reason || TRY(HasOwnClock(saved, task))) return std::nullopt;
  const Result<RtlDesign> design = ReadDesign(timeline.program().elf());
  if (!design || design->models.empty()) return std::nullopt;
  const std::optional<std::uint64_t> time =
      TimeInError(TRY(FirstErrorLineOf(saved, task, *reason)), design->models.front().time_exponent);
  // A bench that never advances the simulator's time has every error at 0.
  if (time.value_or(0) == 0) return std::nullopt;
  const Halt halt = TRY(timeline.Replay(TRY(timeline.StretchesUntil(*time)).back(), {.orders = {.until_time = *time}}));
  return halt.is_end_of_task() ? std::nullopt : time;
}

}  // namespace tine
