// What the probe, inside a sandbox, shares with the command that put it there. See ../probe.h.
#pragma once

#include "abi/block_offset.h"
#include "abi/simulator.h"
#include "execute/sandbox/control.h"
#include "tools/signals/inside/condition.h"

namespace tine::probe {

inline constexpr std::uint64_t kNever = UINT64_MAX;

// The first bytes of its code.
struct Entries {
  abi::Address on_begin;
  abi::Address on_end;
  abi::Address on_demand;     // Takes a sample, and stops.
  abi::Address after_stop;    // Where its trap leaves the instruction pointer.
  abi::Address abandon_call;  // As if the program's function had returned %rax.
  abi::Address shared;
};

// Consecutive words that are watched. All spans' words are numbered in a row.
struct Span {
  enum class Base : std::uint64_t { kZero, kRoot, kTrace };
  Base base;
  std::uint64_t offset;
  std::uint64_t words;
};

// As an RtlPiece, of at most 56 bits.
struct Piece {
  std::uint64_t offset;
  std::uint64_t mask_offset;  // Or kNever.
  std::uint64_t bits;
  std::uint64_t to_bit;
};

// As a PlacedBlock.
struct Block {
  std::uint64_t handle_offset;
  std::uint64_t root_pointer_offset;
  abi::Address root;  // At this sample.
};

// In the log, each is followed by its changes: a word's number, and then its value.
struct Record {
  std::uint64_t evaluation;
  std::uint64_t time;
  std::uint64_t changes;
};

template <class T>
struct List {
  abi::Address address = 0;
  std::uint64_t count = 0;
  // Only inside.
  T* begin() const { return reinterpret_cast<T*>(address); }
  T* end() const { return begin() + count; }
};

// Only inside.
inline abi::Address AddressIn(abi::Address root, List<Block> blocks, std::uint64_t offset) {
  const std::uint64_t block = abi::BlockOf(offset);
  return block == 0 ? root + offset : blocks.begin()[block - 1].root + abi::WithinBlock(offset);
}

// When to stop, and when to sample. The time of the next evaluation is not known as one ends. So one counts as *near*
// a time if that may be its last before then, going by the longest of the latest steps of time.
struct Orders {
  std::uint64_t until_evaluation = kNever;  // It stops as that one ends.
  std::uint64_t until_time = kNever;        // It stops as one begins after that.
  std::uint64_t near_time = kNever;         // It samples each that is near this, or later.
  std::uint64_t near_stops = 0;             // And stops at so many of those.
  std::uint64_t sample_from_evaluation = kNever;
  // As that one begins and as it ends, and so for every `flush_stride`th after it: it has the task flush its streams,
  // and stops. That changes the task.
  std::uint64_t flush_evaluation = kNever;
  std::uint64_t flush_stride = 1;
  bool stops_at_first_begin = false;
  bool stops_at_match = false;      // Once one is settled.
  bool counts_evaluations = false;  // Their number is the time.
};

enum class Why : std::uint64_t {
  kNone,
  kBegin,   // By until_time, stops_at_first_begin or stops_at_match.
  kMissed,  // One begins after near_time, and the last was not taken to be near.
  kEnd,     // By until_evaluation.
  kNear,
  kLogIsFull,
  kDemand,
  kUnsteady,  // Asking for the time has changed it.
  kAltered,   // Working out the traced signals has changed the task.
  kFlushedAtBegin,
  kFlushedAtEnd,
};

struct Shared {
  Orders orders;

  // In the program.
  abi::Address simulation = 0;
  abi::Address context_time = 0;
  abi::Address ask_time = 0;
  abi::Address work_left = 0;
  abi::Address flush_streams = 0;
  abi::Address is_looking = 0;    // If it has that.
  List<std::uint64_t> allocator;  // Otherwise: words that change if it keeps more memory.

  // What is sampled.
  abi::Address model_pointer = 0;  // If it is in a model.
  std::uint64_t root_pointer_offset = 0;
  List<Block> blocks;
  List<Span> spans;
  List<std::uint64_t> copies;
  List<Operation> condition;
  abi::Address log = 0;
  std::uint64_t full_log_words = 0;  // There is room for one more record.

  // See RtlTrace.
  List<abi::Address> constant_functions;
  List<abi::Address> trace_functions;
  List<abi::Address> change_functions;
  List<std::int64_t> activity_flag_offsets;
  List<std::uint64_t> event_flag_offsets;
  List<Piece> pieces;
  abi::Address saved_event_flags = 0;
  std::uint64_t base_code_offset = 0;
  abi::Address trace_buffer = 0;
  abi::Address trace_values_pointer = 0;
  abi::Address trace_values = 0;

  // What the probe reports.
  Why why = Why::kNone;
  std::uint64_t time = 0;  // Of the evaluation that last began.
  std::uint64_t ended_evaluation = 0;
  std::uint64_t ended_time = 0;
  std::uint64_t time_fell_from = 0;  // Unless it has only risen.
  std::uint64_t time_fell_to = 0;
  std::uint64_t has_run_tasks_code = 0;  // To trace or to flush.
  std::uint64_t log_words = 0;
  Matches matches;
  abi::Address calling = 0;  // A function of the program's.
};

// What the command lays out comes after the probe's own variables and stack.
inline constexpr abi::Address kRoom = monitor::kProbe.begin + 16 * abi::kMiB;

}  // namespace tine::probe
