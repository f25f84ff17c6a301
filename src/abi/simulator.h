// What the compiler's pass tells the guest runtime about a simulator. A debugger can read it too: see
// journal/simulated-time.md.
#pragma once

#include <cstdint>
#include <string_view>

namespace tine::abi {

// A uint64_t: the time of SystemC's kernel, or of the context of the model that was last evaluated.
inline constexpr const char* kTimeSymbol = "__tine_time";
// Functions of (const ModelClass*, the model). Both are null if it is not Verilator that evaluates.
inline constexpr const char* kEvaluationBeginsSymbol = "__tine_evaluation_begins";
inline constexpr const char* kEvaluationEndsSymbol = "__tine_evaluation_ends";
inline constexpr const char* kModelEndsSymbol = "__tine_model_ends";
// As kEvaluationBeginsSymbol, for a model whose second word points to its VerilatedContext.
inline constexpr const char* kEvaluationBeginsInContextSymbol = "__tine_evaluation_begins_in_context";
// A function of (a VerilatedContext, its new time).
inline constexpr const char* kContextTimeChangesSymbol = "__tine_context_time_changes";
// A uint64_t that the pass defines: where a VerilatedContext has its time.
inline constexpr const char* kOffsetOfTimeSymbol = "__tine_offset_of_time";

// What follows is also for a debugger, which meets it in saved runs: see docs/formats/design.md.

// A Simulation.
inline constexpr const char* kSimulationSymbol = "__tine_simulation";
// Functions that do nothing for kHookBytes, and return. They are called once the Simulation shows that an evaluation
// has begun, or ended.
inline constexpr const char* kBeginHookSymbol = "__tine_hook_begin";
inline constexpr const char* kEndHookSymbol = "__tine_hook_end";
inline constexpr std::uint64_t kHookBytes = 14;
// A function that returns the time of a bench that keeps it for itself. It counts while kTimeSymbol is 0.
inline constexpr const char* kAskTimeSymbol = "__tine_ask_time";
// A uint64_t, from rules 14: the highest time at which an evaluation has begun. While the bench keeps a time that
// is not asked for, it is 0; or UINT64_MAX, if it had been more.
inline constexpr const char* kHighestTimeSymbol = "__tine_highest_time";
// A uint64_t, from rules 14: whether a model has been evaluated at an earlier time than a live one of another context.
inline constexpr const char* kHasSeveralTimesSymbol = "__tine_has_several_times";
// A byte, from rules 14, in a model that is built for tracing. While a debugger has it set, reading an associative
// array adds no key.
inline constexpr const char* kIsLookingSymbol = "__tine_is_looking";

struct Simulation {
  struct Instances {
    std::uint64_t latest = 0;  // The address of the one last evaluated, until it is destroyed.
    std::uint64_t previous = 0;
    std::uint64_t take_turns = 0;
  };
  static constexpr std::uint64_t kMostClasses = 16;

  std::uint64_t evaluations = 0;  // That have begun, in this task and its ancestors. One within another is not counted.
  std::uint64_t is_evaluating = 0;
  std::uint64_t is_exiting = 0;        // It has called exit, or main has returned.
  std::uint64_t has_counted_time = 0;  // By a list's `clock`, or by set_time. Then that is the time.
  std::uint64_t counted_time = 0;
  Instances instances[kMostClasses];  // Of the first classes in kModelsSection.
};

// An array of ModelClass.
inline constexpr const char* kModelsSection = ".tine.models";
// Each has a symbol of this name, followed by its class's.
inline constexpr const char* kModelSymbolPrefix = "__tine_class_";
// An abi::Range: where that is.
inline constexpr const char* kModelsSymbol = "__tine_models";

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

inline constexpr std::string_view kSeedPlusarg = "+verilator+seed+";

// What a program is about to do with its argc or argv.
enum class ArgumentUse : std::uint8_t {
  kHandOver,  // To Verilator or SystemC, whose own uses are seen.
  kRead,
  kReadCopy,  // One that a library keeps, and which is not brought up to date.
  kScan,      // It may learn all but the digits of +verilator+seed+N. Each argument that it reads whole is reported.
};

}  // namespace tine::abi
