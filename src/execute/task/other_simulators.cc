#include "execute/task/other_simulators.h"

#include <re2/re2.h>
#include <array>

namespace tine {
namespace {

struct KindOfError {
  std::string_view clue;  // Every such line has it, and it is far quicker to look for.
  RE2 pattern;            // Its first group is the error.

  KindOfError(std::string_view clue, const char* pattern) : clue(clue), pattern(pattern, RE2::Latin1) {}
};

}  // namespace

std::string_view OtherSimulatorsErrorIn(std::string_view line) {
  // $error and $fatal, an assertion, or a task such as $readmemh. It may follow the words of a $write.
  static constexpr const char* kIcarus = R"(((?:ERROR|FATAL): [^:]*\.[A-Za-z]\w*:\d+:(?: .*|$)))";
  static const auto& kKinds = *new std::array<KindOfError, 8>{{
      {"ERROR: ", kIcarus},
      {"FATAL: ", kIcarus},
      // GHDL's.
      {":@", R"((\S+:\d+:\d+:@[^:]+:\((?:psl )?(?:assertion|report) (?:error|failure)\).*))"},
      {"--stop-delta", R"(:info: (simulation stopped @\S+ by --stop-delta=\d+))"},
      // A row of cocotb's summary, without the times; or else the total.
      {"FAIL", R"(\*\* (\S.*? +FAIL) +[\d.]+ +[\d.]+ )"},
      {"FAIL", R"(\*\* (TESTS=\d+ PASS=\d+ FAIL=[1-9]\d*))"},
      // It prints no summary at the level of warnings, or if it cannot import the tests.
      {"cocotb.regression",
       R"(cocotb\.regression +(?:\S+:\d+ +in \S+ +)?(\S+ failed(?::.*|$)|Failed to import module .*))"},
      {"upper layer", R"(ERROR +\S*gpi .*(Passing event to upper layer failed))"},
  }};
  re2::StringPiece error;
  for (const KindOfError& kind : kKinds) {
    if (line.contains(kind.clue) && RE2::PartialMatch(line, kind.pattern, &error)) break;
  }
  return {error.data(), error.size()};
}

}  // namespace tine
