// What a test has against it. Waivers, the gate and every report read these. See journal/findings.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"

namespace tine {

// From these rules on, a test ends with a list of findings. Before, it had only a reason.
inline constexpr std::uint64_t kRulesOfFindings = 16;

struct Finding {
  static constexpr std::size_t kMostTextBytes = 1000;

  enum class Kind : std::uint8_t {
    kReason,       // The whole reason of a task that has no findings of its own.
    kError,        // A line that is a simulator's error.
    kFailLine,     // A line that matches `fail`.
    kCount,        // A simulator counted more errors than it printed.
    kExit,         // With a status other than 0, or by `abort`, and not because of an error that it had just printed.
    kCrash,        // Or a limit, a conflict, or any other end that the test did not choose.
    kTimeout,      // By `timeout`.
    kWords,        // A line that speaks of trouble, in a test that has failed without naming its cause.
    kNoEvidence,   // An unmet `pass` or `logs`, or a missing sign of success.
    kWrongResult,  // An unmet `expect`.
    kMore,         // It stands for all for which there was no room.
    kLast = kMore,
  };
  enum class Part : std::uint8_t { kMain, kBefore, kAfter, kLast = kAfter };

  Kind kind = Kind::kReason;
  Part part = Part::kMain;  // The bench or the command, or a step.
  std::string text;         // Its first line stands alone.
  std::string file;         // Empty if it is no line of the test's text or logs.
  std::uint64_t line = 0;
  // The point at which it was written: when its part had put so many bytes in `file`.
  std::uint64_t end_offset = 0;
  std::optional<std::uint32_t> waiver;  // A place among the test's waivers.
  TINE_FIELDS(kind, part, text, file, line, end_offset, waiver)
  TINE_ADDED_FIELDS()

  // One line, by which it is shown, waived and compared.
  std::string Sentence() const;
};

// One of each cause. The first is that of the test's reason, and is waived only if all are. A test that passed has
// none.
using Findings = std::vector<Finding>;

bool AreAllWaived(std::span<const Finding> findings);

// "before", "after", or nothing.
std::string_view NameOf(Finding::Part part);
// "after failed: ", with which a reason begins if it is that step's.
std::string PrefixOf(Finding::Part part);
std::string_view NameOf(Finding::Kind kind);

// For a task that was judged by earlier rules, or that is no test of a list.
Finding FindingOfReason(std::string_view reason);

}  // namespace tine
