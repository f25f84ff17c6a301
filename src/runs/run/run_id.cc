#include "runs/run/run_id.h"

#include <charconv>
#include <random>

#include "base/error_code.h"

namespace tine {
namespace {

constexpr int kCheckBits = 12;
constexpr std::uint64_t kLeastStem = 0xa000'0000'0000;
constexpr std::uint64_t kGreatestStem = 0xffff'ffff'ffff;
constexpr int kEraBits = 24;

std::uint64_t WithEraDigits(std::uint64_t stem, std::uint32_t era) {
  const std::uint64_t drawn = stem >> kEraBits;
  const Hash mark = HashValues("run id of an era", drawn, era);
  return drawn << kEraBits | mark.bytes[0] << 16 | mark.bytes[1] << 8 | mark.bytes[2];
}

RunId WithCheckDigits(std::uint64_t stem, const Hash& cluster) {
  const Hash check = HashValues("run id", stem, cluster);
  return RunId{stem << kCheckBits | (check.bytes[0] << 8 | check.bytes[1]) % (1 << kCheckBits)};
}

}  // namespace

std::string ToString(RunId id) { return fmt::format("{:012x}", std::to_underlying(id)); }

RunId NewRunId(const Hash& cluster) {
  std::random_device entropy;
  return WithCheckDigits(std::uniform_int_distribution(kLeastStem, kGreatestStem)(entropy), cluster);
}

RunId IdOfCopy(RunId run, const Hash& cluster) {
  const std::uint64_t drawn = std::hash<Hash>()(HashValues("id of a copy", run));
  return WithCheckDigits(kLeastStem + drawn % (kGreatestStem - kLeastStem + 1), cluster);
}

bool WasMadeFor(RunId id, const Hash& cluster) {
  const std::uint64_t stem = std::to_underlying(id) >> kCheckBits;
  return stem >= kLeastStem && WithCheckDigits(stem, cluster) == id;
}

RunId MarkWithEra(RunId drawn, std::uint32_t era, const Hash& cluster) {
  return WithCheckDigits(WithEraDigits(std::to_underlying(drawn) >> kCheckBits, era), cluster);
}

bool WasMadeInEra(RunId id, std::uint32_t era) {
  const std::uint64_t stem = std::to_underlying(id) >> kCheckBits;
  return WithEraDigits(stem, era) == stem;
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

std::unexpected<Error> IdNotFree() {
  return Fail(ErrorKind::kBadInput, ErrorCode::kIdNotFree, "the run's id is another's, or may be; submit it again");
}

bool IsIdNotFree(const Error& error) { return error.code == ErrorCode::kIdNotFree; }

}  // namespace tine
