#include "base/level.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

#include "abi/descriptor.h"

namespace tine {
namespace {

struct LevelRow {
  Level level;
  std::uint64_t newest_rules;
};

// Oldest first. A row never changes once it is released.
constexpr std::array kLevels = {
    LevelRow{kFirstLevel, 11},      LevelRow{kLevelOfLists, 12},    LevelRow{kLevelOfPrivateRuns, 13},
    LevelRow{kLevelOfEvidence, 14}, LevelRow{kLevelOfCommands, 15}, LevelRow{kLevelOfFindings, 16},
};
static_assert(kLevels.back().newest_rules == abi::kRulesVersion, "new rules need a new level");

}  // namespace

std::string LevelRange::ToString() const {
  if (oldest == newest) return fmt::format("level {}", std::to_underlying(oldest));
  return fmt::format("levels {} to {}", std::to_underlying(oldest), std::to_underlying(newest));
}

std::string_view OwnRelease() { return TINE_VERSION; }

LevelRange OwnLevels() { return {kLevels.front().level, kLevels.back().level}; }

Result<> CheckRulesAt(Level level, std::uint64_t rules_version) {
  const auto allows = [&](const LevelRow& row) { return row.level <= level && row.newest_rules >= rules_version; };
  if (std::ranges::any_of(kLevels, allows)) return {};
  return Fail(
      ErrorKind::kBadInput,
      "the program was built for version {} of Tine's rules, which a node of level {} may lack; build it with the "
      "earlier release, or submit it again after `tine cluster finish-upgrade`",
      rules_version, std::to_underlying(level));
}

}  // namespace tine
