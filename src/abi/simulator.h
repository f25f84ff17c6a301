// What the compiler's pass tells the guest runtime about a simulator. A debugger can read it too: see
// journal/simulated-time.md.
#pragma once

#include <cstdint>

namespace tine::abi {

// A uint64_t: the time that Verilator's context or SystemC's kernel was last given.
inline constexpr const char* kTimeSymbol = "__tine_time";
// A uint64_t. Once the time has reached it, kOnEvaluationSymbol is called before each evaluation.
inline constexpr const char* kWatchedFromSymbol = "__tine_watched_from";
// A function of (const ModelClass*, the model). Both are null if it is not Verilator that evaluates.
inline constexpr const char* kOnEvaluationSymbol = "__tine_on_evaluation";

// An array of ModelClass.
inline constexpr const char* kModelsSection = ".tine.models";

// A class that Verilator has generated for a design. Without debug information it has no signals.
struct ModelClass {
  // A port or a signal of the top module, of one byte.
  struct Signal {
    const char* name;
    std::uint64_t offset;  // In the model's root.
  };
  const char* top;            // The top module's name, or empty if no signal shows it.
  std::uint64_t root_offset;  // Where the model has the pointer to its root.
  const Signal* signals;
  std::uint64_t signal_count;
};

// What a program is about to do with its argc or argv.
enum class ArgumentUse : std::uint8_t {
  kHandOver,  // To Verilator or SystemC, whose own uses are seen.
  kRead,
  kReadCopy,  // One that a library keeps, and which is not brought up to date.
};

}  // namespace tine::abi
