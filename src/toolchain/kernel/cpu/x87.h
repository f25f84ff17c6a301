// The x87's transcendental instructions round differently on different processors. These are computed in software, in
// quadruple precision, and rounded to nearest.
#pragma once

#include "toolchain/kernel/cpu/registers.h"

namespace tine::kernel {

// The one whose bytes are D9 and `modrm`.
void RunTranscendental(std::uint8_t modrm, VectorState& state);

// Two bits for each register, as `fnstenv` gives them.
std::uint16_t X87Tags(const VectorState& state);

}  // namespace tine::kernel
