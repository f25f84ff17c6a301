// Runs the chunks of a segment that are awake, and wakes those that their changes concern.
#pragma once

#include "toolchain/guest/skip/instance.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" std::uint64_t __tine_skip_epoch;

namespace tine::guest::skip {

struct Turns {
  // The flags and copies are true only while the epoch is this one. After that every chunk runs.
  std::uint64_t trusted_epoch = 0;
  std::uint64_t* flags = nullptr;
  abi::Address copies = 0;
  std::uint64_t audit_period = 0;  // In one turn of this many, a segment's sleeping chunks run too.
  const Chunk* running = nullptr;  // It stays set if that throws.

  bool are_trusted() const { return trusted_epoch == __tine_skip_epoch; }
};
extern constinit Turns turns;

void TakeTurn(Segment& segment, void* passing);

}  // namespace tine::guest::skip
