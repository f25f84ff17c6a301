// What tine-ld needs of the guest runtime, to link the C library's system calls straight to it.
#pragma once

#include <cstdint>

namespace tine::abi {

// It begins with a way into Descriptor::on_syscall, and from that offset on is room for code.
inline constexpr char kDetoursSection[] = ".text.tine_detours";
inline constexpr std::uint64_t kDetoursOffset = 16;

}  // namespace tine::abi
