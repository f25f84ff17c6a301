#pragma once

namespace tine::abi {

// In an object file: the functions that the compiler made, and that hold no data. Each has its distance from here, and
// then its size in 32 bits, as LLVM's `pcsections` writes them. The link reads the section, and drops it.
inline constexpr char kOnlyCodeSection[] = ".tine.only_code";

}  // namespace tine::abi
