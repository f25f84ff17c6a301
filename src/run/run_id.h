#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/ids.h"

namespace tine {

// Twelve hexadecimal digits, of which NewRunId makes the first a letter so that no tool takes an id for a number.
std::string ToString(RunId id);
RunId NewRunId();
// Only a whole id.
std::optional<RunId> ParseRunId(std::string_view text);
// The one run whose id starts with `prefix`.
Result<RunId> FindRunId(std::string_view prefix, std::span<const RunId> runs);

// What every command says of a run that does not exist.
[[nodiscard]] std::unexpected<Error> NoSuchRun(std::string_view id);

}  // namespace tine
