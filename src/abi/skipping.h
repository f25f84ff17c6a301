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
};

struct Chunk {
  std::uint32_t uses_end;  // They begin where those of the last chunk end.
  std::uint32_t segment;   // The chunks of one segment are reached together.
  std::uint32_t weight;    // About how many instructions it runs.
  std::uint32_t may_call;  // Whether other code may run, or throw, before it returns.
};

// A call of another function of the model, always with one module. It is passed over while all that one's chunks sleep.
struct Call {
  const void* code;
  std::int64_t base;  // As in a Scope.
  std::uint64_t offset_bytes;
  std::uint64_t segment;
};

struct Function {
  const char* name;
  const void* code;      // Null unless it does nothing but run its chunks.
  void** last_instance;  // A variable for the runtime.
  const Call* calls;
  std::uint64_t call_count;
  const Scope* scopes;
  const Use* uses;
  const Chunk* chunks;
  std::uint64_t chunk_count;
  std::uint64_t segment_count;
  std::uint64_t locals_bytes;
  std::uint64_t audit_period;  // In one call of this many, its sleeping chunks run too.
};

// A function has one block of memory for each module that it is called with.
struct BlockLayout {
  static constexpr std::uint64_t kAlignment = 64;
  static constexpr std::uint64_t kStateBytes = 64;

  static constexpr std::uint64_t Aligned(std::uint64_t bytes) { return (bytes + kAlignment - 1) & -kAlignment; }
  // It begins with a flag of one byte for each chunk. Then come the epoch in which they were last all woken, and 32
  // bits for each segment, which count its turns.
  constexpr std::uint64_t epoch() const { return (chunk_count + 7) & -8ULL; }
  constexpr std::uint64_t turns() const { return epoch() + 8; }
  // For each call, a pointer to 8 bytes. It is passed over if they are zero.
  constexpr std::uint64_t callees() const { return turns() + (8 * ((segment_count + 1) / 2)); }
  constexpr std::uint64_t states() const { return Aligned(callees() + (8 * call_count)); }
  constexpr std::uint64_t locals() const { return states() + (kStateBytes * chunk_count); }

  std::uint64_t chunk_count;
  std::uint64_t segment_count;
  std::uint64_t call_count;
};

// A function begins with `block = Enter(&function, module, *last_instance)`. A segment begins with `CatchUp(&function,
// module)` if the block's epoch is not the program's, and that also follows each call. For each chunk it then does:
//   if (flag != 0 && ((flag == kAwake && !may_call) || Before(state))) After(state, chunk(module, locals, ...));
inline constexpr std::uint8_t kAwake = 1;
inline constexpr char kEnterSymbol[] = "__tine_skip_enter";
inline constexpr char kCatchUpSymbol[] = "__tine_skip_catch_up";
inline constexpr char kBeforeSymbol[] = "__tine_skip_before";
inline constexpr char kAfterSymbol[] = "__tine_skip_after";
// Code that sets a model up writes all of it, and calls this.
inline constexpr char kWakeAllSymbol[] = "__tine_skip_wake_all";
// (begin, size_bytes) of all the modules of a model that is being destroyed.
inline constexpr char kForgetSymbol[] = "__tine_skip_forget";
// 64 bits. Whoever changes a task's memory from outside adds one to it, and so wakes everything.
inline constexpr char kEpochSymbol[] = "__tine_skip_epoch";
inline constexpr char kLastInstanceSection[] = ".bss.tine.skip";

// As Exit::failed: an audit has found a chunk asleep that was not idle. The reason names it, and the job is aborted.
// It is no small number, so that a stray value there only fails its task.
inline constexpr std::uint64_t kWrongSkip = 0x7069'6b73'676e'7277;

// Bytes that some code may write without telling the runtime, in every module of a class. A chunk that uses them
// compares them before it sleeps through a turn. Every object file has a section of these, even if that is empty.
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
