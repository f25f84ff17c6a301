#include "execute/judge/error_lines.h"

#include <algorithm>
#include <ranges>

#include "execute/judge/compiled_pattern.h"

namespace tine {
namespace {

using enum Finding::Kind;

constexpr std::string_view kStop = ": Verilog $stop";

// The "tb.sv:12" of "%Error: rtl/tb.sv:12: Verilog $stop".
std::string_view PlaceOfStop(std::string_view error) {
  error.remove_suffix(kStop.size());
  return error.substr(error.find_last_of(" /") + 1);
}

bool IsAssertion(std::string_view error) { return error.starts_with('%') && error.contains(": Assertion failed in "); }

bool IsFatal(std::string_view error) {
  return std::ranges::any_of(std::array{"%Fatal", "Fatal:", "UVM_FATAL", "FATAL"},
                             [&](const char* start) { return error.starts_with(start); });
}

}  // namespace

ErrorLines::ErrorLines(const JudgedPart& part, FindingList& list)
    : part_(part), list_(list), excuse_(part.excuse ? CompiledPattern(*part.excuse) : nullptr) {}

std::uint64_t ErrorLines::of_verilator() const {
  std::uint64_t most = 0;
  for (const Shown& shown : shown_ | std::views::values) most = std::max(most, shown.of_verilator);
  return most;
}

bool ErrorLines::IsExcused(const LineSearch::Seen& line) const {
  return excuse_ && RE2::PartialMatch(line.text, *excuse_);
}

void ErrorLines::Add(Finding::Kind kind, std::string_view text, const LineSearch::Seen& line) {
  list_.Add({.kind = kind,
             .text = std::string(text.substr(0, Finding::kMostTextBytes)),
             .file = line.file,
             .line = line.number,
             .end_offset = line.end_offset},
            line.text);
  file_.shown.last_told = line.end_offset;
  if (kind == kCount) return;
  file_.shown.last_error = line.end_offset;
  file_.shown.is_last_fatal = IsFatal(text);
}

void ErrorLines::See(const LineSearch::Seen& line) {
  if (part_.is_command) {
    file_.traceback.See(line.text);
    if (file_.cocotb_failure && !file_.traceback.is_open()) EndCocotbFailure();
  }
  const bool is_error = !line.error.empty();
  const bool is_excused = is_error && IsExcused(line);
  if (is_error) {
    const bool is_own_stop = CountForVerilator(line) && !file_.was_last_excused;
    file_.was_last_excused = is_excused;
    file_.uvm_errors += line.error.starts_with("UVM_ERROR") ? 1 : 0;
    file_.uvm_fatals += line.error.starts_with("UVM_FATAL") ? 1 : 0;
    if (is_own_stop) {
      file_.shown.last_told = line.end_offset;
      return;
    }
    if (is_excused) file_.shown.last_excused = line.end_offset;
    SeeError(line);
    if (!is_excused) return;
  } else if (SeeUvmSummary(line)) {
    return;
  } else {
    CountPyuvmMessage(line);
  }
  if (line.matches_fail) Add(kFailLine, line.failing, line);
  if (part_.is_command && line.text.contains("cocotb.regression")) file_.traceback = {};
}

void ErrorLines::SeeError(const LineSearch::Seen& line) {
  if (part_.is_command && SeeCocotbError(line)) return;
  if (!file_.was_last_excused) Add(kError, line.error, line);
}

bool ErrorLines::CountForVerilator(const LineSearch::Seen& line) {
  const std::uint64_t line_before = std::exchange(file_.line_of_last_error, 0);
  if (!line.error.ends_with(kStop)) {
    file_.shown.of_verilator += IsAssertion(line.error) ? 1 : 0;
    file_.line_of_last_error = line.number;
    file_.last_error = line.error.substr(0, Finding::kMostTextBytes);
    return false;
  }
  // A bench may also print an error by itself and stop on the same line, as macros do.
  const bool follows_assertion = IsAssertion(file_.last_error);
  const bool has_its_place = file_.last_error.contains(fmt::format("{}:", PlaceOfStop(line.error)));
  const bool is_own = line_before > 0 && (has_its_place || (follows_assertion && line_before + 1 == line.number));
  file_.shown.of_verilator += is_own && follows_assertion ? 0 : 1;
  return is_own;
}

// They are no errors by themselves, since Python's logging has that form, but pyuvm's summary counts them.
void ErrorLines::CountPyuvmMessage(const LineSearch::Seen& line) {
  static const LazyRE2 kMessage = {.pattern_ = R"((?:^|\s)(ERROR|CRITICAL) +\S+\(\d+\) \[)", .options_ = RE2::Latin1};
  if (!part_.is_command || !line.text.contains(") [")) return;
  std::string severity;
  if (!RE2::PartialMatch(line.text, *kMessage, &severity)) return;
  if (!line.matches_fail && !IsExcused(line)) file_.has_untold_pyuvm_message = true;
  ++(severity == "ERROR" ? file_.uvm_errors : file_.uvm_fatals);
}

bool ErrorLines::SeeUvmSummary(const LineSearch::Seen& line) {
  static const LazyRE2 kCounted = {.pattern_ = R"(UVM_(ERROR|FATAL)\s*:\s*(\d{1,18}))", .options_ = RE2::Latin1};
  if (!CountsErrors(line.text)) return false;
  file_.shown.has_summary = true;
  bool counts_more = file_.has_untold_pyuvm_message;
  std::string severity;
  std::uint64_t count = 0;
  for (re2::StringPiece rest = line.text; RE2::FindAndConsume(&rest, *kCounted, &severity, &count);) {
    counts_more |= count > (severity == "ERROR" ? file_.uvm_errors : file_.uvm_fatals);
  }
  if (counts_more) Add(kCount, fmt::format("UVM's summary has {}", line.text), line);
  if (!counts_more && file_.shown.last_error == 0) return false;
  file_.shown.last_told = line.end_offset;
  return true;
}

bool ErrorLines::SeeCocotbError(const LineSearch::Seen& line) {
  static const LazyRE2 kFailure = {.pattern_ = R"((\S+) failed(?::.*)?)", .options_ = RE2::Latin1};
  static const LazyRE2 kRow = {.pattern_ = R"((\S.*?) +FAIL)", .options_ = RE2::Latin1};
  static const LazyRE2 kTotal = {.pattern_ = R"(TESTS=\d+ PASS=\d+ FAIL=(\d+))"};
  constexpr std::size_t kMostTests = 100'000;
  // Before cocotb 2, only the summary has a test's module.
  const auto note = [&](const std::string& test) {
    return file_.cocotb_tests.size() >= kMostTests || file_.cocotb_tests.insert(test).second;
  };
  const auto is_told = [&](const std::string& test) {
    return file_.cocotb_tests.contains(test) || file_.cocotb_tests.contains(test.substr(test.rfind('.') + 1));
  };
  std::string test;
  std::uint64_t count = 0;
  if (line.text.contains("cocotb.regression") && RE2::FullMatch(line.error, *kFailure, &test)) {
    note(test);
    if (file_.was_last_excused) return true;
    file_.cocotb_failure = {.kind = kError,
                            .text = std::string(line.error),
                            .file = line.file,
                            .line = line.number,
                            .end_offset = line.end_offset};
    file_.line_of_cocotb_failure = line.text;
    file_.shown.last_error = file_.shown.last_told = line.end_offset;
    return true;
  }
  if (RE2::FullMatch(line.error, *kRow, &test)) {
    if (!is_told(test)) return note(test), false;
  } else if (!RE2::FullMatch(line.error, *kTotal, &count) || count > file_.cocotb_tests.size()) {
    return false;
  }
  file_.shown.has_summary = true;
  if (file_.shown.last_error > 0) file_.shown.last_told = line.end_offset;
  return true;
}

// cocotb 2 prints the traceback before it says that the test has failed, and earlier ones after.
void ErrorLines::EndCocotbFailure() {
  Finding failure = *std::exchange(file_.cocotb_failure, std::nullopt);
  if (const std::string cause = file_.traceback.Describe(); !cause.empty()) failure.text += ": " + cause;
  list_.Add(std::move(failure), file_.line_of_cocotb_failure);
  file_.traceback = {};
}

void ErrorLines::EndFile(const std::string& name) {
  if (file_.cocotb_failure) EndCocotbFailure();
  shown_[name] = std::exchange(file_, {}).shown;
}

}  // namespace tine
