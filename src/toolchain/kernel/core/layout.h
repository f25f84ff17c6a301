// The addresses in each of a test's processes. They are the same on every host.
#pragma once

#include <cstdint>
#include "abi/command.h"

namespace tine::kernel {

using Address = std::uint64_t;

inline constexpr std::uint64_t kPageBytes = 4096;
inline constexpr std::uint64_t kMiB = 1 << 20;
inline constexpr std::uint64_t kGiB = 1 << 30;
constexpr Address PageStart(Address address) { return address & -kPageBytes; }
constexpr Address PageEnd(Address address) { return PageStart(address + kPageBytes - 1); }

// The command's memory lies between these. Mappings are placed from the top down, so that libraries are near the
// translated code. The rest is where Linux has it, which sanitizers rely on.
inline constexpr Address kUserBegin = 64 << 10;
inline constexpr Address kUserEnd = 0x7f00'0000'0000;
inline constexpr Address kHeapOfMovableProgram = 0x5555'5600'0000;
inline constexpr Address kStackTop = 0x7e90'0000'0000;
inline constexpr std::uint64_t kMostStackBytes = 16 * kGiB;

// Private to each process, and disposable.
inline constexpr Address kCodeCache = kUserEnd + 64 * kMiB;

// Shared by all: the kernel's heap, and each image's index and record of the chunks that are present.
inline constexpr Address kKernelHeap = 0x7f02'0000'0000;
inline constexpr std::uint64_t kKernelHeapBytes = 64 * kGiB;
inline constexpr std::uint64_t kKernelHeapOffset = kGiB;  // In the shared file.
inline constexpr Address kImageIndexes = kKernelHeap + kKernelHeapBytes;
inline constexpr std::uint64_t kImageIndexSpacing = 2 * abi::kMostImageIndexBytes;

// See FileView.
inline constexpr Address kFileView = kImageIndexes + abi::command::kMostImages * kImageIndexSpacing;
inline constexpr std::uint64_t kFileViewBytes = 16 * kGiB;

// The kernel's variables are shared by all of the test's processes, unless they are marked so. Such a one starts as
// zeros, is copied by a fork, and holds nothing that the command can tell from another value.
#define PER_PROCESS [[gnu::section(".bss.per_process")]] constinit

}  // namespace tine::kernel
