#include "execute/task/other_simulators.h"

#include <re2/re2.h>

namespace tine {

std::string_view OtherSimulatorsErrorIn(std::string_view line) {
  // $error and $fatal, an assertion, or a task such as $readmemh. It may follow the words of a $write.
  static const LazyRE2 kIcarus = {.pattern_ = R"(((?:ERROR|FATAL): [^:]*\.[A-Za-z]\w*:\d+:(?: .*|$)))",
                                  .options_ = RE2::Latin1};
  static const LazyRE2 kGhdl = {
      .pattern_ = R"((\S+:\d+:\d+:@[^:]+:\((?:psl )?(?:assertion|report) (?:error|failure)\).*))",
      .options_ = RE2::Latin1};
  // A row of its summary, without the times; or else the total.
  static const LazyRE2 kCocotb = {
      .pattern_ = R"(\*\* (?:(\S.*? +FAIL) +[\d.]+ +[\d.]+ |(TESTS=\d+ PASS=\d+ FAIL=[1-9]\d*)))",
      .options_ = RE2::Latin1};
  re2::StringPiece error;
  re2::StringPiece total;
  if (line.contains("ERROR: ") || line.contains("FATAL: ")) RE2::PartialMatch(line, *kIcarus, &error);
  if (error.empty() && line.contains(":@")) RE2::PartialMatch(line, *kGhdl, &error);
  if (error.empty() && line.contains("FAIL") && RE2::PartialMatch(line, *kCocotb, &error, &total) && error.empty()) {
    error = total;
  }
  return {error.data(), error.size()};
}

}  // namespace tine
