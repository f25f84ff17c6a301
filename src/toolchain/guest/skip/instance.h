// The chunks of a model's function, for one module that it is called with. See abi/skipping.h.
//
// All of it is private memory, so a child inherits it with the model, and no join merges it.
#pragma once

#include <cstdint>
#include <span>

#include "abi/skipping.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest::skip {

inline constexpr std::uint64_t kLineBytes = 32;
inline constexpr std::uint64_t kFlagsPerWord = 64;

// Some bytes of an aligned line. The line has one copy, which holds what those who use it were last told.
struct Window {
  abi::Address line;
  std::uint32_t mask;
  std::uint32_t shift : 6;  // A chunk's changes are 64 bits. This window's go there side by side, from this one up.
  std::uint32_t copy : 26;
};

// A chunk to wake, if any of `changes` has happened.
struct Reader {
  std::uint64_t changes;
  std::uint64_t flag;
};

// The exposed bytes of one line. A reader's changes are a mask of those.
struct Watch {
  Window window;
  std::span<const Reader> readers;
};

struct Instance;

// What every run of a chunk needs.
struct Chunk {
  abi::skip::ChunkCode code;
  abi::Address module;
  abi::Address locals;
  std::uint64_t flags_after_run = ~0ULL;  // A mask for the word that has its flag.
  const Window* outputs = nullptr;        // Of what it writes, the part that concerns a chunk which may be asleep.
  const Reader* readers = nullptr;
  std::uint32_t output_count = 0;
  std::uint32_t reader_count = 0;
  std::uint32_t runs = 0;
  std::uint8_t heeded_events = 0;  // abi::skip::Events that need more than the usual after a run.
  bool needs_care = false;         // So does every run.
  bool is_call = false;            // It stands for a function that is not flat, and never sleeps.
};

// What is seldom needed of one.
struct Details {
  const Instance* instance;
  std::uint64_t part;
  std::uint32_t waking_events = 0;  // After which it must run again.
  std::span<const Reader> array_readers;
  std::span<const Watch* const> written_watches;

  const abi::skip::Part& described() const;
  std::span<const abi::skip::Use> uses() const;
};

// With the chunks of the flat functions that it calls in place of those calls.
struct Segment {
  PrivateVector<Chunk> chunks;
  std::uint64_t first_flag = 0;  // It begins a word. A chunk's flag is set while it is awake.
  std::span<const Watch* const> watches;
  std::uint64_t turns = 0;  // Since the last plan, as are its chunks' runs.
  std::uint64_t turns_since_audit = 0;
  std::uint64_t later_polls = 0;  // Of its watches, beyond the one that begins each turn.
  PrivateVector<Details> details;
};

struct Instance {
  // If it is flat and has a caller, its chunks are appended to that segment.
  Instance(const abi::skip::Function& function, abi::Address module, Segment* caller = nullptr);
  Instance(const Instance&) = delete;
  Instance& operator=(const Instance&) = delete;
  ~Instance();

  // Of a Scope's base.
  abi::Address AddressOf(std::int64_t base) const;
  abi::Address AddressOf(const abi::skip::Use& use) const;

  abi::Address module;
  const abi::skip::Function& function;
  PrivateVector<Segment> segments;

 private:
  void Append(std::uint64_t part, Segment& segment);

  PrivateVector<std::byte> locals_;
  PrivateVector<Instance*> callees_;  // Owned.
};

}  // namespace tine::guest::skip
