#include "toolchain/guest/skip/turn.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/skip/skipping.h"
#include "toolchain/guest/ticks.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
constinit std::uint64_t __tine_skip_epoch = 1;

namespace tine::guest::skip {

constinit Turns turns;

namespace {

// Returns a bit for each of the line's bytes that differs from its copy, and renews that.
[[gnu::always_inline]] inline std::uint32_t Renew(const Window& window, abi::Address copies) {
  auto* copy = reinterpret_cast<__m256i*>(copies + (window.copy * kLineBytes));
  const __m256i now = _mm256_load_si256(reinterpret_cast<const __m256i*>(window.line));
  const std::uint32_t same = _mm256_movemask_epi8(_mm256_cmpeq_epi8(now, _mm256_load_si256(copy)));
  _mm256_store_si256(copy, now);
  return ~same;
}

[[gnu::always_inline]] inline void Wake(std::span<const Reader> readers, std::uint64_t changes) {
  std::uint64_t* const flags = turns.flags;
#pragma clang loop unroll(disable)
  for (const Reader reader : readers) {
    flags[reader.flag / kFlagsPerWord] |= std::uint64_t{(reader.changes & changes) != 0}
                                          << (reader.flag % kFlagsPerWord);
  }
}

[[gnu::always_inline]] inline void Poll(std::span<const Watch* const> watches) {
  for (const Watch* watch : watches) {
    if (const std::uint32_t changes = Renew(watch->window, turns.copies) & watch->window.mask)
      Wake(watch->readers, changes);
  }
}

[[gnu::always_inline]] inline void TellReaders(const Chunk& chunk) {
  const abi::Address copies = turns.copies;
  std::uint64_t changes = 0;
#pragma clang loop unroll(disable)
  for (const Window window : std::span(chunk.outputs, chunk.output_count)) {
    changes |= std::uint64_t{_pext_u32(Renew(window, copies), window.mask)} << window.shift;
  }
  if (changes != 0) Wake({chunk.readers, chunk.reader_count}, changes);
}

[[gnu::noinline]] void HeedEvents(Segment& segment, const Chunk& chunk, std::uint32_t events) {
  const std::size_t number = &chunk - segment.chunks.data();
  const Details& details = segment.details[number];
  if (chunk.is_call) events = abi::skip::kCalledOut;
  if ((events & abi::skip::kWroteOutside) != 0) WakeAllLogic();
  const Reader itself = {~0ULL, segment.first_flag + number};
  if ((events & details.waking_events) != 0) Wake({&itself, 1}, ~0ULL);
  if ((events & abi::skip::kChangedArray) != 0) Wake(details.array_readers, ~0ULL);
  Poll(details.written_watches);
  if ((events & abi::skip::kCalledOut) == 0) return;
  ++segment.later_polls;
  Poll(segment.watches);
}

// False if the flags can no longer be trusted.
[[gnu::always_inline]] inline bool RunAwake(Segment& segment, Chunk& chunk, std::uint64_t& flags, void* passing) {
  flags &= chunk.flags_after_run;
  ++chunk.runs;
  turns.running = &chunk;
  const std::uint32_t events = chunk.code(chunk.module, chunk.locals, passing);
  if (!turns.are_trusted()) [[unlikely]]
    return false;
  TellReaders(chunk);
  if (((events & chunk.heeded_events) | chunk.needs_care) == 0) [[likely]]
    return true;
  HeedEvents(segment, chunk, events);
  return turns.are_trusted();
}

[[gnu::noinline]] void RunAllFrom(const Chunk* first, const Segment& segment, void* passing) {
  for (const Chunk& chunk : std::span(first, std::to_address(segment.chunks.end()))) {
    turns.running = &chunk;
    chunk.code(chunk.module, chunk.locals, passing);
  }
}

PrivateString WrittenBytes(const Details& details) {
  const UncountedWork uncounted;
  PrivateString bytes;
  for (const abi::skip::Use& use : details.uses()) {
    if ((use.ways & abi::skip::Use::kWrites) == 0) continue;
    bytes.append(reinterpret_cast<const char*>(details.instance->AddressOf(use)), use.size_bytes);
  }
  return bytes;
}

// False as for RunAwake: a debugger may change something while it runs.
bool AuditAsleep(const Chunk& chunk, const Details& details, void* passing) {
  const PrivateString before = WrittenBytes(details);
  turns.running = &chunk;
  const std::uint32_t events = chunk.code(chunk.module, chunk.locals, passing);
  if (!turns.are_trusted()) return false;
  const UncountedWork uncounted;
  if ((events & details.waking_events) == 0 && WrittenBytes(details) == before) return true;
  const PrivateString place = details.instance->function.name + (", chunk " + NumberText(details.part));
  CallNode(Call::kExit, abi::Exit{.failed = abi::skip::kWrongSkip, .reason = ArrayOf(place)});
  __builtin_trap();
}

[[gnu::noinline]] void TakeAuditedTurn(Segment& segment, void* passing) {
  segment.turns_since_audit = 0;
  for (std::size_t i = 0; i < segment.chunks.size(); ++i) {
    Chunk& chunk = segment.chunks[i];
    std::uint64_t& flags = turns.flags[(segment.first_flag + i) / kFlagsPerWord];
    const bool is_awake = (flags >> (i % kFlagsPerWord) & 1) != 0;
    if (!(is_awake ? RunAwake(segment, chunk, flags, passing) : AuditAsleep(chunk, segment.details[i], passing)))
      return RunAllFrom(&chunk + 1, segment, passing);
  }
}

[[gnu::always_inline]] inline void RunAllAwake(Segment& segment, void* passing) {
  std::uint64_t* flags = turns.flags + (segment.first_flag / kFlagsPerWord);
  Chunk* const end = std::to_address(segment.chunks.end());
  for (Chunk* first = segment.chunks.data(); first < end; first += kFlagsPerWord, ++flags) {
    // A chunk may wake a later one, so the word is read again after each.
    for (std::uint64_t due = *flags; due != 0; due = *flags & ~_blsmsk_u64(due)) {
      Chunk& chunk = first[std::countr_zero(due)];
      if (!RunAwake(segment, chunk, *flags, passing)) return RunAllFrom(&chunk + 1, segment, passing);
    }
  }
}

void RunAll(Segment& segment, void* passing) { RunAllFrom(segment.chunks.data(), segment, passing); }

// Apart, so that a turn in which all sleeps saves no registers.
template <void (*kRun)(Segment&, void*)>
[[gnu::noinline]] void RunChunks(Segment& segment, void* passing) {
  const Chunk* caller = turns.running;
  kRun(segment, passing);
  turns.running = caller;
}

}  // namespace

void TakeTurn(Segment& segment, void* passing) {
  if (!turns.are_trusted()) return RunChunks<RunAll>(segment, passing);
  ++segment.turns;
  Poll(segment.watches);
  if (++segment.turns_since_audit >= turns.audit_period) return RunChunks<TakeAuditedTurn>(segment, passing);
  if (segment.chunks.size() > kFlagsPerWord || turns.flags[segment.first_flag / kFlagsPerWord] != 0)
    RunChunks<RunAllAwake>(segment, passing);
}

}  // namespace tine::guest::skip
