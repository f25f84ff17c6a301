// `shld` and `shrd` of 16 bits have a defined result only for counts up to 16. Instruction::Decode refuses them all, as
// the scan of old programs must. Compilers emit them for a funnel shift, and keep the count below 16.
#pragma once

#include <optional>

#include "execute/program/instruction.h"

namespace tine {

// The instruction at the start of `code` as one that runs natively, if it is such a shift whose count is in range.
// `is_compilers_own` says that no `asm` can have written it, and so vouches for a count in %cl.
std::optional<Instruction> AsDefinedDoubleShift(ByteView code, bool is_compilers_own);

}  // namespace tine
