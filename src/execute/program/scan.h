// The scan that a node makes of a program of rules 10. Saved runs depend on it, so what it finds must never change: nor
// may the verdicts of code_map, called_data, flag_flow and instruction, where it uses them. See link_scan.h for
// today's.
#pragma once

#include <stop_token>

#include "base/bytes.h"
#include "base/error.h"
#include "execute/program/code_map.h"

namespace tine {

// `hlt`, which faults in user mode on every processor and leaves the instruction pointer on itself.
inline constexpr std::uint8_t kTrapByte = 0xf4;
// `cli`, which does the same. It fills instructions that share bytes, if any of them must trap.
inline constexpr std::uint8_t kOverlapTrapByte = 0xfa;

// About what PatchCode needs while it works.
inline constexpr std::uint64_t kScanBytesPerByte = 10;

// Fills each instruction that may not run natively with kTrapByte, and leaves data alone. `code` starts as a copy of
// `original`. kBadInput if bytes would have to be filled that may be either; kCancelled if it is stopped.
//
// An instruction also traps if it would let code read a flag that is undefined: see flag_flow.h.
Result<> PatchCode(ByteView original, MutableByteView code, CodeClues clues, const std::stop_token& stop = {});

}  // namespace tine
