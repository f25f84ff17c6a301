// What the compiler's pass tells the guest runtime about a model whose idle logic is skipped. See docs/skipping.md.
//
// A function of the model is cut into *chunks*. A chunk *sleeps* only while running it would change no byte and reach
// nothing outside the model. Each object file describes its own chunks, and the runtime wires them together by address.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tine::abi::skip {

// Where a function finds a module: `offset_bytes` after some base.
struct Scope {
  static constexpr std::int64_t kSelf = -1;    // The function's argument.
  static constexpr std::int64_t kLocals = -2;  // The locals that pass between its chunks.

  std::int64_t base;  // One of those, or else the offset in its argument of a pointer.
  std::uint64_t offset_bytes;
  std::uint64_t module_class;  // A hash of its name.
};

inline constexpr std::uint64_t kLocalsAlignment = 16;

// Bytes of a module that a chunk may use.
struct Use {
  enum Way : std::uint16_t {
    kReads = 1,   // Their value from before it started.
    kWrites = 2,  // The runtime compares them afterwards.
    kStores = 4,  // The chunk compares as it writes, and returns kChangedArray.
    kMemory = 8,  // It is too large to compare, and its first byte stands for it all.
  };

  std::uint64_t offset_bytes;
  std::uint32_t scope;
  std::uint16_t size_bytes;
  std::uint16_t ways;
};

// What a chunk returns.
enum Event : std::uint32_t {
  kReachedOutside = 1,  // It did something that is not known to be pure, so it must run again.
  kChangedArray = 2,
  kUsedMemory = 4,
  kCalledOut = 8,      // Other code may have run, and changed what is exposed.
  kWroteOutside = 16,  // An index has left its signal, so that any other may have changed.
};

// `passing` points to the locals on the function's stack. No chunk that uses one of those goes to sleep.
using ChunkCode = std::uint32_t (*)(std::uint64_t module, std::uint64_t locals, void* passing);

struct Function;

// A chunk, or else a call of another function of logic, always with one module.
struct Part {
  ChunkCode code;  // A callee takes only the module, and returns nothing.
  std::uint64_t is_call;
  std::uint64_t uses_end;  // They begin where those of the last part end.
  std::uint64_t weight;    // About how many instructions a chunk runs.
  const Function* callee;  // Null if that was not cut into chunks.
  std::int64_t base;       // Of the callee's module, as in a Scope.
  std::uint64_t offset_bytes;
};

// A *segment* is parts that are always reached together.
struct Function {
  const char* name;
  void** last_instance;  // A variable for the runtime.
  const Scope* scopes;
  const Use* uses;
  const Part* parts;
  const std::uint64_t* segment_ends;  // Among its parts.
  std::uint64_t segment_count;
  std::uint64_t locals_bytes;
  std::uint64_t is_flat;  // It is one segment and nothing else, with no `passing`. Its parts may stand in for a call.
};
// A function's description is named after it.
inline constexpr char kDescriptionSuffix[] = ".skip";

// A byte, which a function reads as it starts. If that is 0, it is the ordinary build's. Otherwise it calls
// `Run(&function, segment, module, passing)` for each segment that it reaches.
inline constexpr char kIsOnSymbol[] = "__tine_skip_is_on";
inline constexpr char kRunSymbol[] = "__tine_skip_run";
// Around each evaluation of a model, however that ends. The first takes the period of audits, or 0 for the usual one.
inline constexpr char kBeginSymbol[] = "__tine_skip_begin";
inline constexpr char kEndSymbol[] = "__tine_skip_end";
// Code that sets a model up writes all of it, and calls this.
inline constexpr char kWakeAllSymbol[] = "__tine_skip_wake_all";
// (begin, size_bytes) of all the modules of a model that is being destroyed.
inline constexpr char kForgetSymbol[] = "__tine_skip_forget";
// 64 bits. Whoever changes a task's memory from outside adds one to it, and so wakes everything.
inline constexpr char kEpochSymbol[] = "__tine_skip_epoch";
inline constexpr char kSymbolPrefix[] = "__tine_skip_";
inline constexpr char kLastInstanceSection[] = ".bss.tine.skip";

// As Exit::failed: an audit has found a chunk asleep that was not idle. The reason names it, and the job is aborted.
// It is no small number, so that a stray value there only fails its task.
inline constexpr std::uint64_t kWrongSkip = 0x7069'6b73'676e'7277;

// Bytes that some code may write without telling the runtime, in every module of a class. They are compared before a
// chunk that uses them sleeps through a turn. Every object file has a section of these, even if that is empty.
struct Exposed {
  static constexpr std::uint64_t kEveryClass = 0;

  std::uint64_t module_class;
  std::uint64_t begin;
  std::uint64_t end;
};
inline constexpr char kExposedSection[] = ".tine.exposed";
// The link sets it to 1 if the program has code, other than the system's, from an object without that section.
inline constexpr char kUnseenCodeSymbol[] = "__tine_skip_unseen_code";

}  // namespace tine::abi::skip
