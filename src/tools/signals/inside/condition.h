// A condition on signals, as the probe evaluates it: a program for a stack of words.
#pragma once

#include <cstdint>

namespace tine::probe {

struct Operation {
  enum class Kind : std::uint8_t {
    kNumber,
    kHeld,    // Some bits, from that byte of the model's root on.
    kTraced,  // Or of the trace's values.
    // The rest replace two words with one.
    kTimes,
    kPlus,
    kMinus,
    kShiftLeft,
    kShiftRight,
    kLess,
    kAtMost,
    kGreater,
    kAtLeast,
    kEqual,
    kUnequal,
    kAnd,
    kXor,
    kOr,
    kBoth,
    kEither,
  };
  Kind kind = Kind::kNumber;
  std::uint8_t first_bit = 0;  // Under 8.
  std::uint8_t bits = 0;       // From 1 to 64.
  std::uint64_t number = 0;
};

inline constexpr std::uint64_t kMostOperations = 1024;

struct Evaluation {
  std::uint64_t number = 0;  // 0: none.
  std::uint64_t time = 0;
};

// After which evaluations the condition was true.
struct Matches {
  Evaluation settled;  // The latest that was the last of its time.
  Evaluation latest;   // The one that was last looked at, unless another has begun.
};

constexpr std::uint64_t MaskOf(std::uint64_t bits) { return UINT64_MAX >> (64 - bits); }

}  // namespace tine::probe
