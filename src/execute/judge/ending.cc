#include "execute/judge/ending.h"

#include <re2/re2.h>

#include <algorithm>

#include "abi/tests.h"
#include "execute/judge/line_search.h"

namespace tine {
namespace {

// A compiler's warning goes on in lines that are indented, or that Icarus begins with its place.
bool EndsInRemark(std::string_view text) {
  static const LazyRE2 kFurther = {.pattern_ = R"(^(?:\s|$|\S+:\d+: +: ))", .options_ = RE2::Latin1};
  static const LazyRE2 kRemark = {
      .pattern_ = R"((?i:warning\b|\bnote:)|warnings generated|^ar: |^\++ |\bAborted\b|^(?:real|user|sys)\t)",
      .options_ = RE2::Latin1};
  while (!text.empty()) {
    const std::size_t begin = text.find_last_of("\r\n") + 1;
    const std::string line = AsShown(std::string(text.substr(begin)));
    if (!RE2::PartialMatch(line, *kFurther)) return RE2::PartialMatch(line, *kRemark);
    text = text.substr(0, begin == 0 ? 0 : begin - 1);
  }
  return false;
}

}  // namespace

Ending Ending::Of(const JudgedPart& part) {
  static const LazyRE2 kCounted = {.pattern_ = R"(\nerrors that Verilator counted: (\d+)$)"};
  static const LazyRE2 kExit = {.pattern_ = R"(^exit with status (-?\d+))"};
  Ending ending;
  if (!part.failure) return ending;
  const std::string& words = *part.failure;
  RE2::PartialMatch(words, *kCounted, &ending.counted);
  if (part.timed_out) {
    ending.how = How::kTimeout;
  } else if (words.starts_with(abi::kCountedErrorReason)) {
    ending.counted = std::max<std::uint64_t>(ending.counted, 1);
  } else if (RE2::PartialMatch(words, *kExit, &ending.status)) {
    ending.how = How::kExit;
  } else {
    ending.how = words.starts_with("abort") || words.starts_with("killed by SIGABRT") ? How::kAbort : How::kCrash;
  }
  return ending;
}

bool IsClosingLine(std::string_view line) {
  static const LazyRE2 kClosing = {
      .pattern_ =
          R"([\s*=_-]*)"
          // make, CTest and pytest.
          R"(|g?make(?:\[\d+\])?: (?:\*\*\* (?:\[.*\] Error \d+|Waiting for unfinished .*|Deleting file .*))"
          R"(|(?:Entering|Leaving) directory .*|Target .* not remade .*))"
          R"(|ninja: build stopped: .*|Errors while running CTest|=* ?\d+ failed.* in [\d.]+s.*)"
          // Verilator.
          R"(|Aborting\.\.\.|- \S+:\d+: (?:Second v|V)erilog \$finish.*|- Verilator: .*|- S i m u l a t i o n .*)"
          R"(|-Info: \S+:\d+: Verilog \$stop, ignored .*)"
          // Icarus and SystemC.
          R"(|\s+Time: \d+ +Scope: \S+|\S+:\d+: \$finish called at .*|In (?:file|process): .*)"
          // GHDL.
          R"(|\S*:error: (?:assertion|report|simulation) failed|in process \S+|\s+from: .*)"
          R"(|simulation (?:stopped|finished) @\S+(?: with status \d+)?)"
          // The rest of UVM's summary, and cocotb's check of its results.
          R"(|UVM_\w+ *: *\d+|\*\* Report counts by \w+|\[[^\]]+\] +\d+|--- UVM Report Summary ---)"
          R"(|ERROR: Failed \d+ of \d+ tests.*)",
      .options_ = RE2::Latin1};
  return RE2::FullMatch(line, *kClosing);
}

bool SpeaksOfTrouble(std::string_view line) {
  static const LazyRE2 kWord = {
      .pattern_ =
          R"((?i:\b(?:fail(?:s|ed|ures?)?|errors?|fatal|mismatch(?:es|ed)?|wrong|bad|incorrect|differs|unexpected)"
          R"(|not ok|assertion)(?:$|[^\w./-]|\.(?:\W|$)))|[a-z](?:Error|Exception)(?::|$))",
      .options_ = RE2::Latin1};
  static const LazyRE2 kNone = {.pattern_ = R"((?i)\b(?:0|no|without) +\w+|\w+ *[:=] *0(?:$|[\s,;]))",
                                .options_ = RE2::Latin1};
  if (!RE2::PartialMatch(line, *kWord)) return false;
  std::string rest(line);
  RE2::GlobalReplace(&rest, *kNone, " ");
  return RE2::PartialMatch(rest, *kWord) && !IsClosingLine(line);
}

bool NamesCause(std::string_view line) {
  static const LazyRE2 kSummary = {
      .pattern_ =
          R"((?i)(?:[\W\d_]|fail(?:ures?|ed|s)?|errors?|fatal|mismatch(?:es)?|wrong|bad|pass(?:ed)?|not|ok|of|out|with)"
          R"(|and|in|test(?:bench)?|case|check|result|total|run|summary|status|sim(?:ulation)?|some|found|s)*)",
      .options_ = RE2::Latin1};
  static const LazyRE2 kComplaint = {
      .pattern_ =
          R"((?i)\b(?:cannot|can't|could not|unable|missing|no such|no rule|not found|invalid|expected|timed out)\b)",
      .options_ = RE2::Latin1};
  return (SpeaksOfTrouble(line) || RE2::PartialMatch(line, *kComplaint)) && !RE2::FullMatch(line, *kSummary);
}

Result<LastWords> LastWords::Of(const std::string& log, JudgedFiles& files) {
  constexpr std::uint64_t kMostBytesRead = 16 << 10;
  constexpr std::size_t kMostBytesShown = 300;
  static const LazyRE2 kRecipe = {.pattern_ = R"(^g?make.*\] Error (\d+)$)", .options_ = RE2::Latin1};
  const std::uint64_t size = TRY(files.Size(log)).value_or(0);
  const std::uint64_t start = size - std::min(size, kMostBytesRead);
  const std::string tail = TRY(files.ReadPart(log, start, kMostBytesRead));
  LastWords words;
  for (std::string_view rest = tail; !rest.empty();) {
    const std::size_t begin = rest.find_last_of("\r\n") + 1;
    const std::string_view line = rest.substr(begin);
    const std::string shown = AsShown(std::string(line));
    if (!IsClosingLine(shown)) {
      words.text = line.substr(line.size() - std::min(line.size(), kMostBytesShown));
      words.end_offset = start + rest.size();
      words.is_remark = EndsInRemark(rest);
      break;
    }
    words.has_aborted |= shown == "Aborting...";
    if (int status = 0; RE2::PartialMatch(shown, *kRecipe, &status)) {
      words.status_of_recipe = std::max(words.status_of_recipe, status);
    }
    rest = rest.substr(0, begin == 0 ? 0 : begin - 1);
  }
  return words;
}

}  // namespace tine
