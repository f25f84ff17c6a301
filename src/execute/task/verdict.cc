#include "execute/task/verdict.h"

#include <re2/re2.h>

#include <algorithm>

#include "abi/tests.h"
#include "base/glob.h"
#include "base/quoted.h"
#include "execute/judge/line_search.h"
#include "execute/judge/simulator_error.h"
#include "execute/task/test_text.h"

namespace tine {
namespace {

constexpr std::size_t kMostBytesOfLastLine = 300;
constexpr std::size_t kMostBytesAroundDifference = 60;
// The runtime ends a reason with this and a number, if that is above 1.
constexpr const char* kCountOfErrors = "\nerrors that Verilator counted: ";

// Up to `size` bytes of a file that is read a chunk at a time.
Result<std::string> ReadPart(const auto& chunk_at, std::uint64_t file_size, std::uint64_t offset, std::size_t size) {
  std::string part;
  for (const std::uint64_t end = std::min(file_size, offset + size); offset < end;) {
    const Blob chunk = TRY(chunk_at(offset / kChunkBytes));
    const std::string_view some = AsText(chunk.bytes()).substr(offset % kChunkBytes, end - offset);
    part += some;
    offset += some.size();
  }
  return part;
}

auto ChunksOf(OutFiles& files, const std::string& name) {
  return [&files, &name](std::uint64_t index) { return files.ReadSome(name, index * kChunkBytes); };
}

Result<LineSearch::Findings> SearchLogs(const TestSetup& setup, const TestLogs& named, std::uint64_t rules_version,
                                        OutFiles& files, LineSearch::IsKnown is_known = nullptr) {
  std::vector<std::string> logs;
  // A test may have sent its text to a file of just that name.
  for (const std::string log : {kStdoutLog, kStderrLog}) logs.insert(logs.end(), {log, log + TestText::kOwnSuffix});
  logs.insert(logs.end(), named.found.begin(), named.found.end());
  LineSearch search(setup.pass, setup.fail, rules_version);
  if (setup.command) search.KnowOtherSimulators();
  search.Excuse(setup.excuse);
  search.PassOver(std::move(is_known));
  for (const std::string& log : logs) {
    search.BeginFile(log);
    const std::uint64_t size = TRY(files.Size(log)).value_or(0);
    for (std::uint64_t offset = 0; offset < size && !search.is_decided(); offset += kChunkBytes) {
      search.Add(AsText(TRY(files.ReadSome(log, offset)).bytes()));
    }
    search.EndFile();
  }
  LineSearch::Findings found = search.findings();
  for (auto* line : {&found.simulator_error, &found.fail, &found.error_count, &found.too_long}) {
    if (*line && named.lines_before.contains((*line)->file)) (*line)->number += named.lines_before.at((*line)->file);
  }
  return found;
}

Result<std::string> LastLineOf(const std::string& log, std::uint64_t rules_version, OutFiles& files) {
  const std::uint64_t size = TRY(files.Size(log)).value_or(0);
  std::string end = TRY(ReadPart(ChunksOf(files, log), size, size - std::min(size, kMostBytesOfLastLine), size));
  end.erase(end.find_last_not_of("\r\n") + 1);
  return end.substr(end.find_last_of(rules_version >= kRulesOfReturns ? "\r\n" : "\n") + 1);
}

std::string WithPlace(const std::string& reason, const LineSearch::Line& line) {
  return fmt::format("{}\nat {}:{}", reason, line.file, line.number);
}

Result<std::string> ExplainFailure(const std::string& failure, const LineSearch::Findings& found,
                                   std::uint64_t rules_version, OutFiles& files) {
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

Result<std::string> ExplainNoPass(const std::string& pass, const TestLogs& logs, std::uint64_t rules_version,
                                  OutFiles& files) {
  std::string reason = fmt::format("no line matches pass = '{}'", pass);
  for (const std::string& log : logs.unwritten) reason += fmt::format(", and it did not write {}", log);
  const std::string words = TRY(LastLineOf(kStdoutLog, rules_version, files));
  return words.empty() ? reason : fmt::format("{}\n{} ends: {}", reason, kStdoutLog, words);
}

// Where two files part. Lines count from 1.
struct Difference {
  std::uint64_t offset = 0;
  std::uint64_t line = 1;
  std::uint64_t line_offset = 0;
};

Result<Difference> FindDifference(const auto& one, const auto& other, std::uint64_t shorter_size) {
  Difference at;
  while (at.offset < shorter_size) {
    const Blob ones = TRY(one(at.offset / kChunkBytes));
    const Blob others = TRY(other(at.offset / kChunkBytes));
    const std::string_view text = AsText(ones.bytes());
    const std::string_view same(text.begin(), std::ranges::mismatch(text, AsText(others.bytes())).in1);
    at.line += std::ranges::count(same, '\n');
    if (same.contains('\n')) at.line_offset = at.offset + same.rfind('\n') + 1;
    at.offset += same.size();
    if (same.size() < kChunkBytes) break;
  }
  return at;
}

Result<std::string> ShowLine(const auto& chunk_at, std::uint64_t size, const Difference& at) {
  if (at.line_offset == size) return std::string("the end of the file");
  const std::size_t before = std::min(at.offset - at.line_offset, kMostBytesAroundDifference);
  const std::string text = TRY(ReadPart(chunk_at, size, at.offset - before, before + kMostBytesAroundDifference));
  // The line's end is shown only if that is what differs.
  const std::size_t end = text.find('\n');
  return Quoted(text.substr(0, end == before ? end + 1 : end));
}

Result<std::optional<std::string>> Compare(const std::string& name, const FileRef& expected, OutFiles& files,
                                           BlobSource& inputs) {
  const std::optional<std::uint64_t> size = TRY(files.Size(name));
  if (!size) return fmt::format("it did not write {}, which expect names", name);
  if (TRY(files.Seal(name)) == expected) return std::nullopt;

  const FileReader reader(inputs, expected);
  const auto written = ChunksOf(files, name);
  const auto wanted = [&](std::uint64_t index) { return reader.Chunk(index); };
  const Difference at = TRY(FindDifference(written, wanted, std::min(*size, expected.size)));
  const std::string is = TRY(ShowLine(written, *size, at));
  const std::string should_be = TRY(ShowLine(wanted, expected.size, at));
  return fmt::format(
      "{} differs at line {}: it has {}, and expect has {}\nfrom byte {}; it has {} bytes, and expect {}", name,
      at.line, is, should_be, at.offset, *size, expected.size);
}

// Verilator ends a bench at $stop as at an error: it prints that line and "Aborting...", and then aborts or exits.
Result<bool> HasEndedAtExcusedLine(const std::string& failure, const LineSearch::Findings& found, OutFiles& files) {
  constexpr std::string_view kLastLine = "Aborting...\n";
  if (failure != "abort was called" && failure != "exit with status 1") return false;
  const std::string log = kStdoutLog;
  const std::uint64_t size = TRY(files.Size(log)).value_or(0);
  if (!found.ends_after_excused.contains(log) || size < kLastLine.size()) return false;
  return TRY(ReadPart(ChunksOf(files, log), size, size - kLastLine.size(), kLastLine.size())) == kLastLine;
}

// Whether the task failed only because its simulator took excused lines for errors.
Result<bool> IsExcused(const TestSetup& setup, const std::string& failure, const LineSearch::Findings& found,
                       OutFiles& files) {
  if (found.simulator_error || setup.command) return false;
  // Below +verilator+error+limit, a $stop prints no error, so only the count shows it.
  static const RE2 kCounted(fmt::format(R"((.*){}(\d+))", kCountOfErrors));
  std::string ending = failure;
  std::uint64_t count = 1;
  RE2::FullMatch(failure, kCounted, &ending, &count);
  if (count > found.excused_of_verilator) return false;
  return ending == abi::kCountedErrorReason || TRY(HasEndedAtExcusedLine(ending, found, files));
}

std::optional<std::string> DescribeBadLine(const LineSearch::Findings& found) {
  if (found.simulator_error) return WithPlace(found.simulator_error->text, *found.simulator_error);
  if (found.fail) return WithPlace("a line matches fail: " + found.fail->text, *found.fail);
  if (found.error_count) return WithPlace("UVM's summary has " + found.error_count->text, *found.error_count);
  return std::nullopt;
}

Result<std::optional<std::string>> FindFirstFailure(const TestSetup& setup, const TestLogs& logs,
                                                    const std::optional<std::string>& failure,
                                                    const LineSearch::Findings& found, std::uint64_t rules_version,
                                                    OutFiles& files, BlobSource& inputs) {
  const bool is_told_by_line = found.simulator_error && failure && failure->starts_with(abi::kCountedErrorReason);
  if (failure && !is_told_by_line && !TRY(IsExcused(setup, *failure, found, files))) {
    return TRY(ExplainFailure(*failure, found, rules_version, files));
  }
  if (std::optional<std::string> reason = DescribeBadLine(found)) return reason;
  if (setup.pass && !found.has_pass) return TRY(ExplainNoPass(*setup.pass, logs, rules_version, files));
  if (rules_version >= kRulesOfEvidence && !logs.unwritten.empty()) {
    return fmt::format("it did not write {}, which logs names", logs.unwritten.front());
  }
  if (found.too_long) {
    return WithPlace(
        fmt::format("a line of over {} MiB cannot be searched for a fail that has *, + or {{; print shorter lines",
                    LineSearch::kMostLineBytes >> 20),
        *found.too_long);
  }
  for (const auto& [name, expected] : setup.expect) {
    if (std::optional<std::string> reason = TRY(Compare(name, expected, files, inputs))) return reason;
  }
  return std::nullopt;
}

}  // namespace

Result<> TestLogs::Find(OutFiles& files) {
  for (const std::string& log : named) {
    if (log == kStdoutLog || log == kStderrLog || TRY(files.Size(log))) {
      found.push_back(log);
      continue;
    }
    const std::size_t before = found.size();
    for (std::string& name : TRY(files.Names())) {
      if (!name.starts_with('/') && MatchesGlob(log, name)) found.push_back(std::move(name));
    }
    if (found.size() == before) unwritten.push_back(log);
  }
  return {};
}

void TestLogs::FollowMove(const std::string& from, const std::string& to) {
  for (std::string& name : found) {
    if (name == from || name.starts_with(from + "/")) name.replace(0, from.size(), to);
  }
}

Result<std::optional<std::string>> JudgeTest(const TestSetup& setup, std::string_view name, const TestLogs& logs,
                                             const std::optional<std::string>& failure, std::uint64_t rules_version,
                                             OutFiles& files, BlobSource& inputs) {
  const LineSearch::Findings found = TRY(SearchLogs(setup, logs, rules_version, files));
  std::optional<std::string> reason = TRY(FindFirstFailure(setup, logs, failure, found, rules_version, files, inputs));
  if (!reason || FindWaiver(setup.waivers, name, *reason) == nullptr) return reason;

  // A known error must not hide another that comes after it. Verilator follows each with a $stop of its own.
  const auto is_known = [&](std::string_view line) {
    const auto matches = [&](const Waiver& waiver) { return waiver.Covers(name) && waiver.Matches(line); };
    return line.ends_with(": Verilog $stop") || std::ranges::any_of(setup.waivers, matches);
  };
  const std::optional<std::string> other =
      DescribeBadLine(TRY(SearchLogs(setup, logs, rules_version, files, is_known)));
  return other ? other : reason;
}

}  // namespace tine
