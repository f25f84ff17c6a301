// The state of a model's function, for one module that it is called with. See abi/skipping.h.
//
// All of it is private memory, so a child inherits it with the model, and no join merges it.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "abi/skipping.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest::skip {

// The bits of a chunk's flag. It is passed over if there are none.
inline constexpr std::uint8_t kAwake = abi::skip::kAwake;
inline constexpr std::uint8_t kStale = 2;     // Something else has changed what it writes, so its copies are old.
inline constexpr std::uint8_t kWatching = 4;  // It uses exposed bytes, and must look at them before it sleeps on.
inline constexpr std::uint8_t kAudited = 8;

inline constexpr std::uint64_t kLineBytes = 32;

// Some bytes of an aligned line, and what the line last held.
struct Window {
  std::array<std::byte, kLineBytes> copy;
  abi::Address line;
  std::uint32_t mask;
  std::uint32_t turn;  // A chunk's changes are 64 bits. This window's go there side by side, rotated by so much.
};

// A chunk to wake, if any of `changes` has happened.
struct Reader {
  std::uint64_t changes;
  std::uint64_t flag_address : 56;
  std::uint64_t bits : 8;

  std::uint8_t& flag() const { return *reinterpret_cast<std::uint8_t*>(flag_address); }
};

struct Instance;

// What is seldom needed.
struct Wiring {
  PrivateVector<Window> outputs;  // Of what it writes, the part that some chunk uses.
  PrivateVector<Reader> readers;
  PrivateVector<Reader> array_readers;
  PrivateVector<Window> watched_inputs;   // Copied before it runs,
  PrivateVector<Window> watched_outputs;  // and after.
  PrivateVector<Window> written;          // All that it writes, for an audit.
  bool uses_exposed_memory = false;
  bool is_busy = false;  // It is kept awake, so that nothing has to be compared for its sake.
};

struct alignas(abi::skip::BlockLayout::kStateBytes) ChunkState {
  Window* outputs = nullptr;  // Those of its Wiring that concern a chunk which may be asleep.
  Window* outputs_end = nullptr;
  Reader* readers = nullptr;
  Reader* readers_end = nullptr;
  std::uint8_t* flag;
  Instance* instance;
  std::uint32_t number;
  std::uint32_t runs = 0;
  std::uint8_t flag_after_run = kAwake;
  std::uint8_t waking_events = 0;  // abi::skip::Events that need more than the usual after a run.
  bool needs_care = true;          // So does every run.
  bool is_open = false;            // It has begun, and may call other code.
  bool was_interrupted = false;    // Other chunks have run since.
  bool is_audited = false;
};
static_assert(sizeof(ChunkState) == abi::skip::BlockLayout::kStateBytes);

struct Instance {
  Instance(const abi::skip::Function& function, abi::Address module);
  Instance(const Instance&) = delete;
  Instance& operator=(const Instance&) = delete;

  abi::skip::BlockLayout layout() const { return {function.chunk_count, function.segment_count, function.call_count}; }
  std::span<std::uint8_t> flags() const { return {block, function.chunk_count}; }
  std::span<std::uint32_t> turns() const {
    return {reinterpret_cast<std::uint32_t*>(block + layout().turns()), function.segment_count};
  }
  std::span<ChunkState> chunks() const {
    return {reinterpret_cast<ChunkState*>(block + layout().states()), function.chunk_count};
  }
  std::span<const void*> callees_flags() const {
    return {reinterpret_cast<const void**>(block + layout().callees()), function.call_count};
  }
  // Of a Scope's base.
  abi::Address AddressOf(std::int64_t base) const;

  abi::Address module;
  const abi::skip::Function& function;
  std::uint8_t* block;
  std::uint64_t* epoch;  // In the block.
  std::uint64_t calls = 0;
  std::uint64_t next_duty = 0;  // The call at which there is more to do than to run it.
  std::uint64_t plan_seen = 0;
  std::uint64_t calls_at_plan = 0;
  bool is_wired = false;             // Until then all its chunks run, and wake everything.
  PrivateVector<Instance*> callees;  // For each call. Null if that is always made.
  std::uint64_t callers_turns = 0;   // At which it might have been called in that way.
  PrivateVector<Wiring> wirings;
  PrivateVector<Window> live_outputs;
  PrivateVector<Reader> live_readers;

 private:
  PrivateVector<std::uint8_t> storage_;
};

}  // namespace tine::guest::skip
