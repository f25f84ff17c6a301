#pragma once

#include <cstdint>

namespace tine::abi {

// In an object file: the functions that the compiler made, and that hold no data. Each has its distance from here, and
// then its size in 32 bits, as LLVM's `pcsections` writes them. The link reads the section, and drops it.
inline constexpr char kOnlyCodeSection[] = ".tine.only_code";
// Follows the size, unless the compiler was too old to list the signals that the function exposes. See skipping.h.
inline constexpr std::uint64_t kListsExposedSignals = 0x6465'736f'7078'652e;
// Stands for that, and says too that the function has an `asm` with `shld` or `shrd`. See double_shift.h.
inline constexpr std::uint64_t kListsSignalsAndHasOwnShifts = kListsExposedSignals + 1;

}  // namespace tine::abi
