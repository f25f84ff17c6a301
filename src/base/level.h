// What lets two releases share a cluster. docs/formats/levels.md says what each level allows, and what calls for a new
// one.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"

namespace tine {

// Names all that nodes may say to each other and store. A cluster works at one level, which only its administrator
// raises. Until then a node writes nothing that an earlier release of that level cannot read.
enum class Level : std::uint32_t {};

// That of a record that names none. The numbers below it are protocols that had to match exactly.
inline constexpr Level kFirstLevel{6};
// Brings lists of tests, tools and checkpoints.
inline constexpr Level kLevelOfLists{7};
// Brings private runs, preemption, and checkpoints that are saved with a run.
inline constexpr Level kLevelOfPrivateRuns{8};
// Brings rules 14, by which a pass needs evidence.
inline constexpr Level kLevelOfEvidence{9};
// Brings rules 15, and tests that are commands.
inline constexpr Level kLevelOfCommands{10};
// Brings rules 16, by which a test ends with a list of findings.
inline constexpr Level kLevelOfFindings{11};

struct LevelRange {
  Level oldest{};
  Level newest{};
  TINE_FIELDS(oldest, newest)
  bool operator==(const LevelRange&) const = default;

  bool Contains(Level level) const { return oldest <= level && level <= newest; }
  bool Overlaps(const LevelRange& other) const { return oldest <= other.newest && other.oldest <= newest; }
  std::string ToString() const;  // "level 6", or "levels 6 to 7".
};

// This build's version number, such as "0.2.0".
std::string_view OwnRelease();
// Those at which this build can work.
LevelRange OwnLevels();
// kBadInput unless every release of that level can run programs of those rules.
Result<> CheckRulesAt(Level level, std::uint64_t rules_version);

}  // namespace tine
