// Finds, in 64 KiB of an ELF file, the instructions that must not run where they lie.
//
// Each function that the unwinder's table names is decoded from its start. One of its instructions is certain, and can
// be replaced, only if the function's own branches lead there with no call on the way, they all agree with that
// decoding, and nothing in the function names its bytes. Any other byte may be code or data, and is never changed: a
// page in which one might start such an instruction is left to the translator.
#pragma once

#include <map>
#include "toolchain/kernel/files/contents.h"

namespace tine::kernel {

inline constexpr std::uint64_t kSweepBytes = 64 << 10;

struct SweptChunk {
  mutable std::uint16_t doubtful_pages = 0;     // It only grows, and decides nothing that a command can see.
  std::map<std::uint16_t, std::uint8_t> traps;  // The first byte of each, by its place in the chunk.
  // Those of the traps that are over calls, each with the pages that are in doubt once it has been run.
  std::map<std::uint16_t, std::uint16_t> guards;
};

// `offset` is a multiple of kSweepBytes. The result is remembered until the file changes.
std::shared_ptr<const SweptChunk> Sweep(Contents& file, std::uint64_t offset);

}  // namespace tine::kernel
