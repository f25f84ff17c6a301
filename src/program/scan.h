#pragma once

#include <vector>

#include "base/bytes.h"

namespace tine {

// `hlt`, which faults in user mode on every processor and leaves the instruction pointer on itself.
inline constexpr std::uint8_t kTrapByte = 0xf4;

// Fills each instruction that may not run natively with kTrapByte. Decoding begins afresh at each of `starts` (offsets
// in `code`, in any order), so padding or data cannot put it out of step beyond the next one.
// `code` starts as a copy of `original`.
//
// Intel and AMD give different values to the flags that the manuals leave undefined. No compiler reads those, but
// assembly can; so an instruction also traps if such a flag reaches a reader, along direct jumps and calls.
void PatchCode(ByteView original, MutableByteView code, std::vector<std::size_t> starts);

}  // namespace tine
