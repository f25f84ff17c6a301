// The variables of a task's environment. None comes from a host: a job has those that its list and --env give.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/error.h"

namespace tine {

using Variables = std::map<std::string, std::string>;

// kBadInput unless an environment can have it.
Result<> CheckVariableName(std::string_view name);
// kBadInput if a program of those rules cannot be given variables.
Result<> CheckRulesHaveVariables(std::uint64_t rules_version);

// A few bytes for each name. A job keeps these of its submitter's environment, and none of the values.
Bytes DigestNames(std::span<const std::string_view> names);
// The warning for a variable that a task has asked for in vain. Nothing, unless `digests` has it.
std::optional<std::string> DescribeWithheldVariable(std::string_view name, ByteView digests);
// Likewise, why a bench fails that has tried in vain to read that path.
std::optional<std::string> DescribeForgottenFile(std::string_view path, ByteView digests);

}  // namespace tine
