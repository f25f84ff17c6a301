// Pipes, between a task and its tools or within a task. They are private memory, so a child has a copy of each.
// Nothing here waits: see waiting_calls.cc.
#pragma once

#include "toolchain/guest/linux/open_file.h"

namespace tine::guest {

// A pipe that holds this much is not ready for a write. One that is ready takes any amount.
inline constexpr std::size_t kPipeBytes = 64 << 10;

long MakePipe(int* descriptors, int flags);

// Each takes a file of FileKind::kPipe.
std::size_t BytesIn(const File& pipe);
bool HasReader(const File& pipe);
bool HasWriter(const File& pipe);
std::size_t TakeFromPipe(const File& pipe, std::span<char> bytes);
// Returns what write(2) would.
long AddToPipe(const File& pipe, std::span<const char> bytes);

}  // namespace tine::guest
