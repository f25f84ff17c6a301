#include "execute/judge/libraries.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

namespace tine {
namespace {

constexpr std::size_t kMostBytesShown = 1000;

// A pattern that is empty matches nothing.
class Form {
 public:
  explicit Form(const char* pattern) : pattern_(pattern, RE2::Latin1) {}
  bool is_given() const { return !pattern_.pattern().empty(); }
  bool Fits(std::string_view line) const { return is_given() && RE2::PartialMatch(line, pattern_); }

 private:
  RE2 pattern_;
};

struct Library {
  std::string_view name;
  std::string_view report;
  std::string_view clue;  // Each of its lines has it, and it is far quicker to look for.
  Form speaks;            // It is in use.
  Form starts;            // It says this once in each simulation.
  Form works;             // If it has this, its report counts only after that: a filter may have left it no test.
  Form error;
  Form success;
  Form failure;
  int lines_of_message = 0;  // That follow an error.
};

// OSVVM may print a time, or a count of errors, after its prefix. Its NOCHECKS is a test with no error and no
// affirmation, which its earlier releases called PASSED. UVM's errors, and its report's counts, are known elsewhere.
const auto& Libraries() {
  static const auto& kAll = *new std::array<Library, 4>{{
      {.name = "OSVVM",
       .report = "DONE PASSED, as ReportAlerts prints",
       .clue = "%%",
       .speaks = Form(R"(%%[ \d.munpfs]*(?:Log +(?:ALWAYS|INFO|PASSED|DEBUG|FINAL)|Alert +WARNING)\b)"),
       .starts = Form(""),
       .works = Form(""),
       .error = Form(R"(%%[ \d.munpfs]*Alert +(?:ERROR|FAILURE)\b)"),
       .success = Form(R"(%%[ \d.munpfs]*DONE +(?:PASSED|NOCHECKS|MANUALCHECKS)\b)"),
       .failure = Form(R"(%%[ \d.munpfs]*DONE +(?:FAILED|TIMEOUT|STOPLIMIT)\b)")},
      {.name = "UVVM",
       .report = "Simulation SUCCESS, as report_alert_counters(FINAL) prints",
       .clue = "UVVM:",
       .speaks = Form(R"(UVVM: +ID_[A-Z_]+ )"),
       .starts = Form(""),
       .works = Form(""),
       .error = Form(R"(UVVM: +\*\*\* +(?:TB_)?(?:ERROR|FAILURE) #\d+ +\*\*\*)"),
       .success = Form(R"(UVVM: +>> Simulation SUCCESS)"),
       .failure = Form(R"(UVVM: +>> Simulation FAILED)"),
       .lines_of_message = 2},
      {.name = "SVUnit",
       .report = "a test that ran, and PASSED from its runner",
       .clue = "]: ",
       .speaks = Form(R"(INFO:  \[[^\]]+\]\[[^\]]+\]: (?:Registering (?:Test Suite|Unit Test Case) |\S+::RUNNING$))"),
       .starts = Form(""),
       .works = Form(R"(INFO:  \[[^\]]+\]\[[^\]]+\]: \S+::RUNNING)"),
       .error = Form(R"(ERROR: \[[^\]]+\]\[[^\]]+\]: fail\w*: )"),
       .success = Form(R"(INFO:  \[[^\]]+\]\[[^\]]+\]: PASSED \([1-9]\d* of \d+ suites passing\))"),
       .failure = Form(R"(INFO:  \[[^\]]+\]\[[^\]]+\]: (?:FAILED \(\d+|PASSED \(0) of \d+ suites passing\))")},
      {.name = "UVM",
       .report = "its report summary",
       .clue = "UVM",
       .speaks = Form(""),
       .starts = Form(R"(UVM_INFO .*\[RNTST\] Running test)"),
       .works = Form(""),
       .error = Form(""),
       .success = Form(R"(--- UVM Report Summary ---)"),
       .failure = Form("")},
  }};
  return kAll;
}

// Each run of blanks becomes one.
std::string Squeezed(std::string_view text) {
  static const LazyRE2 kBlanks = {.pattern_ = " +", .options_ = RE2::Latin1};
  std::string line(text.substr(0, kMostBytesShown));
  RE2::GlobalReplace(&line, *kBlanks, " ");
  return line;
}

}  // namespace

void LibraryReports::See(const std::string& file, std::uint64_t number, std::uint64_t end_offset,
                         std::string_view text) {
  for (std::size_t library = 0; library < kLibraries; ++library) {
    if (!text.contains(Libraries()[library].clue)) continue;
    if (file != file_) {
      file_ = file;
      for (State& state : states_) state.starts = state.reports = state.lines_to_join = 0;
    }
    SeeOf(library, {.file = file, .number = number, .end_offset = end_offset}, text);
  }
}

void LibraryReports::SeeOf(std::size_t library, const Line& place, std::string_view text) {
  const Library& forms = Libraries()[library];
  State& state = states_[library];
  const auto here = [&] { return Line{place.file, place.number, place.end_offset, Squeezed(text)}; };
  const bool has_failed = forms.failure.Fits(text);
  state.has_worked = state.has_worked || !forms.works.is_given() || forms.works.Fits(text);
  if (has_failed || (state.has_worked && forms.success.Fits(text))) {
    if (has_failed && state.pending.empty()) state.pending.push_back(here());
    if (has_failed) Settle(state);
    state.pending.clear();
    state.lines_to_join = 0;
    state.has_reported = true;
    state.most_reports = std::max(state.most_reports, ++state.reports);
  } else if (forms.error.Fits(text)) {
    if (state.pending.size() == kMostErrors) return;
    state.pending.push_back(here());
    state.lines_to_join = forms.lines_of_message;
  } else if (state.lines_to_join > 0) {
    --state.lines_to_join;
    state.pending.back().text += Squeezed(text.substr(text.find(forms.clue) + forms.clue.size()));
  } else if (forms.starts.Fits(text)) {
    state.most_starts = std::max(state.most_starts, ++state.starts);
  } else if (!state.has_spoken) {
    state.has_spoken = forms.speaks.Fits(text);
  }
}

void LibraryReports::Settle(State& state) {
  if (errors_.size() < kMostErrors) std::ranges::move(state.pending, std::back_inserter(errors_));
}

std::vector<LibraryReports::Line> LibraryReports::Errors() const {
  std::vector<Line> errors = errors_;
  for (const State& state : states_) std::ranges::copy(state.pending, std::back_inserter(errors));
  return errors;
}

std::vector<std::string> LibraryReports::Unreported() const {
  std::vector<std::string> sentences;
  for (std::size_t library = 0; library < kLibraries; ++library) {
    const State& state = states_[library];
    if (state.most_starts <= state.most_reports && (!state.has_spoken || state.has_reported)) continue;
    sentences.push_back(
        fmt::format("{} began, and ended without {}", Libraries()[library].name, Libraries()[library].report));
  }
  return sentences;
}

}  // namespace tine
