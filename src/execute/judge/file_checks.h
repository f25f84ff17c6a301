// What a test's files say, besides their errors.
#pragma once

#include "execute/judge/judged_part.h"

namespace tine {

// The end of a log's last line that is not empty.
Result<std::string> LastLineOf(const std::string& log, std::uint64_t rules_version, JudgedFiles& files);

// For a part that has a `pass`, which no line matches.
Result<std::string> ExplainNoPass(const JudgedPart& part, std::uint64_t rules_version, JudgedFiles& files);
std::string ExplainUnwrittenLog(const std::string& log);
std::string ExplainTooLongLine();

struct Mismatch {
  std::string reason;
  bool is_only_short = false;  // The file is missing, or is right as far as it goes.
};
// Nothing, if the file `name` is as `expected`.
Result<std::optional<Mismatch>> CompareFile(const std::string& name, const FileRef& expected, JudgedFiles& files);

}  // namespace tine
