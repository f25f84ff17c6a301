#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/hash.h"
#include "base/ids.h"

namespace tine {

// Of an id from NewRunId. The first is a letter, so that no tool takes an id for a number.
inline constexpr std::size_t kRunIdDigits = 15;

// In hexadecimal, and twelve digits at least.
std::string ToString(RunId id);
// Twelve random digits, and three check digits that depend on `cluster`, which stands for the one it is submitted to.
RunId NewRunId(const Hash& cluster = {});
// Like that, but always the same for `run`, so that an import which is repeated finds the copy that it made.
RunId IdOfCopy(RunId run, const Hash& cluster = {});
// Whether it came from NewRunId(cluster). One in 4,096 of the ids of other clusters passes too.
bool WasMadeFor(RunId id, const Hash& cluster);
// `drawn`, but with half of its twelve digits a hash of the others and of `era`. So the id is no earlier era's, unless
// by a chance of one in 16 million that nobody can improve on. A cluster that may have forgotten runs takes no other.
RunId MarkWithEra(RunId drawn, std::uint32_t era, const Hash& cluster = {});
bool WasMadeInEra(RunId id, std::uint32_t era);
// The inverse of ToString.
std::optional<RunId> ParseRunId(std::string_view text);
// The one run whose id starts with `prefix`.
Result<RunId> FindRunId(std::string_view prefix, std::span<const RunId> runs);

// What every command says of a run that does not exist.
[[nodiscard]] std::unexpected<Error> NoSuchRun(std::string_view id);
// What a cluster says of a new run whose id is another's, or may be. Nothing has been stored: draw another.
[[nodiscard]] std::unexpected<Error> IdNotFree();
bool IsIdNotFree(const Error& error);

}  // namespace tine
