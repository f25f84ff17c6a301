#include "execute/judge/other_simulators.h"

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
  // $error and $fatal, an assertion, or a task such as $readmemh. It may follow the words of a $write. Icarus also ends
  // the simulation, and exits with 0, at a task that it lacks or a dump that it cannot open. A folder's name may have
  // the time of day.
  static constexpr const char* kIcarus = R"(((?:ERROR|FATAL|SORRY|(?:VCD|FST|LXT2?) Error): )"
                                         R"((?:[^\s:]+(?::[^\s:/]+)+/)*[^:]*\.[A-Za-z]\w*:\d+:(?: .*|$)))";
  static const auto& kKinds = *new std::array<KindOfError, 13>{{
      {"ERROR: ", kIcarus},
      {"FATAL: ", kIcarus},
      {"SORRY: ", kIcarus},
      {" Error: ", kIcarus},
      // It refuses a task's arguments in these forms too.
      {"ERROR:", R"((ERROR:(?:\S+:\d+:)? \$[a-z]\w*(?: requires | takes |'s \w+ argument ).*))"},
      // GHDL's.
      {":@", R"((\S+:\d+:\d+:@[^:]+:\((?:psl )?(?:assertion|assumption|report) (?:error|failure)\).*))"},
      {"--stop-delta", R"(:info: (simulation stopped @\S+ by --stop-delta=\d+))"},
      // A row of cocotb's summary, without the times; or else the total.
      {"FAIL", R"(\*\* (\S.*? +FAIL) +[\d.]+ +[\d.]+ )"},
      {"FAIL", R"(\*\* (TESTS=\d+ PASS=\d+ FAIL=[1-9]\d*))"},
      // It prints no summary at the level of warnings, or if it cannot load Python, find the design or start the tests.
      {"cocotb.regression",
       R"(cocotb\.regression +(?:\S+:\d+ +in \S+ +)?(\S+ failed(?::.*|$)|Failed to (?:import module|initialize) .*))"},
      {"upper layer", R"(ERROR +\S*gpi .*(Passing event to upper layer failed))"},
      {"gpi ", R"(ERROR +\S*gpi .*(Unable to open lib .*|No root handle found))"},
      {"prematurely", R"(ERROR +cocotb +(?:\S+:\d+ +in \S+ +)?(Simulator shut down prematurely))"},
  }};
  re2::StringPiece error;
  for (const KindOfError& kind : kKinds) {
    if (line.contains(kind.clue) && RE2::PartialMatch(line, kind.pattern, &error)) break;
  }
  return {error.data(), error.size()};
}

}  // namespace tine
