// A C++ file stream is ordinary memory. The runtime only knows where each basic_filebuf is, so that what it holds is
// written once: before a fork copies it, and before a task that may not be merged ends.
#pragma once

#include <iosfwd>

#include "abi/layout.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

void FlushFileBuffers();

// Those that are known to exist. A wide one differs only in members that the runtime does not use.
PrivateVector<std::filebuf*> FileBuffers();

struct FileBufferChange {
  abi::Address filebuf;
  std::uint64_t exists;
};
// In a child that is ending: those that its join will bring or end. And then each in its parent.
PrivateVector<FileBufferChange> FileBufferChanges();
void AdoptFileBuffer(const FileBufferChange& change);

}  // namespace tine::guest
