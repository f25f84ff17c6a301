#include "execute/judge/earlier_rules.h"

#include <re2/re2.h>

#include <algorithm>

#include "abi/tests.h"
#include "execute/judge/ending.h"
#include "execute/judge/file_checks.h"
#include "execute/judge/line_search.h"
#include "execute/judge/simulator_error.h"

namespace tine {
namespace {

Result<LineSearch::Firsts> SearchLogs(const JudgedPart& part, std::uint64_t rules_version, JudgedFiles& files,
                                      LineSearch::IsKnown is_known = nullptr) {
  LineSearch search(part.pass, part.fail, rules_version);
  if (part.is_command) search.KnowOtherSimulators();
  search.Excuse(part.excuse);
  search.PassOver(std::move(is_known));
  for (const std::string& log : part.logs) {
    search.BeginFile(log);
    const std::uint64_t size = TRY(files.Size(log)).value_or(0);
    for (std::uint64_t offset = 0; offset < size && !search.is_decided(); offset += kChunkBytes) {
      search.Add(AsText(TRY(files.ReadSome(log, offset)).bytes()));
    }
    search.EndFile();
  }
  LineSearch::Firsts found = search.firsts();
  for (auto* line : {&found.simulator_error, &found.fail, &found.error_count, &found.too_long}) {
    if (*line && part.lines_before.contains((*line)->file)) (*line)->number += part.lines_before.at((*line)->file);
  }
  return found;
}

std::string WithPlace(const std::string& reason, const LineSearch::Line& line) {
  return fmt::format("{}\nat {}:{}", reason, line.file, line.number);
}

Result<std::string> ExplainFailure(const std::string& failure, const LineSearch::Firsts& found,
                                   std::uint64_t rules_version, JudgedFiles& files) {
  if (const auto& line = found.simulator_error ? found.simulator_error : found.fail) {
    return WithPlace(WithSimulatorError(failure, line->text), *line);
  }
  // A test that exits or aborts has usually just said why.
  if (!failure.starts_with("exit with status") && !failure.starts_with("abort")) return failure;
  for (const char* log : {kStderrLog, kStdoutLog}) {
    const std::string words = TRY(LastLineOf(log, rules_version, files));
    if (words.empty()) continue;
    const std::size_t count_at = std::min(failure.find(kCountOfErrors), failure.size());
    return std::string(failure).insert(count_at, ", after: " + words);
  }
  return failure;
}

// Verilator ends a bench at $stop as at an error: it prints that line and "Aborting...", and then aborts or exits.
Result<bool> HasEndedAtExcusedLine(const std::string& failure, const LineSearch::Firsts& found, JudgedFiles& files) {
  constexpr std::string_view kLastLine = "Aborting...\n";
  if (failure != "abort was called" && failure != "exit with status 1") return false;
  const std::string log = kStdoutLog;
  const std::uint64_t size = TRY(files.Size(log)).value_or(0);
  if (!found.ends_after_excused.contains(log) || size < kLastLine.size()) return false;
  return TRY(files.ReadPart(log, size - kLastLine.size(), kLastLine.size())) == kLastLine;
}

// Whether the task failed only because its simulator took excused lines for errors.
Result<bool> IsExcused(const JudgedPart& part, const std::string& failure, const LineSearch::Firsts& found,
                       JudgedFiles& files) {
  if (found.simulator_error || part.is_command) return false;
  // Below +verilator+error+limit, a $stop prints no error, so only the count shows it.
  static const RE2 kCounted(fmt::format(R"((.*){}(\d+))", kCountOfErrors));
  std::string ending = failure;
  std::uint64_t count = 1;
  RE2::FullMatch(failure, kCounted, &ending, &count);
  if (count > found.excused_of_verilator) return false;
  return ending == abi::kCountedErrorReason || TRY(HasEndedAtExcusedLine(ending, found, files));
}

std::optional<std::string> DescribeBadLine(const LineSearch::Firsts& found) {
  if (found.simulator_error) return WithPlace(found.simulator_error->text, *found.simulator_error);
  if (found.fail) return WithPlace("a line matches fail: " + found.fail->text, *found.fail);
  if (found.error_count) return WithPlace("UVM's summary has " + found.error_count->text, *found.error_count);
  return std::nullopt;
}

Result<std::optional<std::string>> FindFirstFailure(const JudgedPart& part, const LineSearch::Firsts& found,
                                                    std::uint64_t rules_version, JudgedFiles& files) {
  const std::optional<std::string>& failure = part.failure;
  const bool is_told_by_line = found.simulator_error && failure && failure->starts_with(abi::kCountedErrorReason);
  if (failure && !is_told_by_line && !TRY(IsExcused(part, *failure, found, files))) {
    return TRY(ExplainFailure(*failure, found, rules_version, files));
  }
  if (std::optional<std::string> reason = DescribeBadLine(found)) return reason;
  if (part.pass && !found.has_pass) return TRY(ExplainNoPass(part, rules_version, files));
  if (rules_version >= kRulesOfEvidence && !part.unwritten_logs.empty()) {
    return ExplainUnwrittenLog(part.unwritten_logs.front());
  }
  if (found.too_long) return WithPlace(ExplainTooLongLine(), *found.too_long);
  for (const auto& [name, expected] : part.expect) {
    if (std::optional<Mismatch> mismatch = TRY(CompareFile(name, expected, files))) return std::move(mismatch->reason);
  }
  return std::nullopt;
}

}  // namespace

Result<std::optional<std::string>> JudgeByEarlierRules(const JudgedPart& part, std::uint64_t rules_version,
                                                       JudgedFiles& files) {
  const LineSearch::Firsts found = TRY(SearchLogs(part, rules_version, files));
  std::optional<std::string> reason = TRY(FindFirstFailure(part, found, rules_version, files));
  if (!reason || FindWaiver(part.waivers, part.test, *reason) == nullptr) return reason;

  // A known error must not hide another that comes after it. Verilator follows each with a $stop of its own.
  const auto is_known = [&](std::string_view line) {
    const auto matches = [&](const Waiver& waiver) { return waiver.Covers(part.test) && waiver.Matches(line); };
    return line.ends_with(": Verilog $stop") || std::ranges::any_of(part.waivers, matches);
  };
  const std::optional<std::string> other = DescribeBadLine(TRY(SearchLogs(part, rules_version, files, is_known)));
  return other ? other : reason;
}

}  // namespace tine
