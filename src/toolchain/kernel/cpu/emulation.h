// The instructions whose results would otherwise depend on the host.
#pragma once

#include "toolchain/kernel/core/result.h"
#include "toolchain/kernel/cpu/decoder.h"
#include "toolchain/kernel/cpu/registers.h"

namespace tine::kernel {

// For a kind from kCpuid to kTranscendental. It moves `rip` on, unless the instruction faults. The error is then the
// address that it could not reach, or zero if that is misaligned.
std::expected<void, Address> Emulate(const DecodedInstruction& instruction, Registers& registers);

}  // namespace tine::kernel
