#include "run/run_id.h"

#include <charconv>
#include <random>

namespace tine {

std::string ToString(RunId id) { return fmt::format("{:012x}", std::to_underlying(id)); }

RunId NewRunId() {
  std::random_device entropy;
  return RunId{std::uniform_int_distribution<std::uint64_t>(0xa000'0000'0000, 0xffff'ffff'ffff)(entropy)};
}

std::optional<RunId> ParseRunId(std::string_view text) {
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, 16);
  if (ToString(RunId{number}) != text) return std::nullopt;
  return RunId{number};
}

Result<RunId> FindRunId(std::string_view prefix, std::span<const RunId> runs) {
  std::optional<RunId> found;
  for (const RunId run : runs) {
    if (!ToString(run).starts_with(prefix)) continue;
    if (found) {
      return Fail(ErrorKind::kBadInput, "'{}' could be run {} or {}; give more digits", prefix, ToString(*found),
                  ToString(run));
    }
    found = run;
  }
  if (!found || prefix.empty()) return NoSuchRun(prefix);
  return *found;
}

std::unexpected<Error> NoSuchRun(std::string_view id) {
  return Fail(ErrorKind::kNotFound, "there is no run '{}'; `tine ls` lists the runs", id);
}

}  // namespace tine
