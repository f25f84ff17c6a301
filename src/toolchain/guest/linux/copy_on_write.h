// A listed test's input that is open for both reading and writing, as a disk's image is, stays an input until it is
// first changed. So one that the test only reads is no output, and costs no copy.
#pragma once

#include "toolchain/guest/linux/open_file.h"

namespace tine::guest {

// Whether opening it so leaves the copy for later.
bool IsCopiedOnWrite(const File& file, int flags);

// Before it may be changed through `open`. All that have it open or mapped then have the copy.
void CopyBeforeWriting(const OpenFile& open, std::uint64_t kept_bytes = UINT64_MAX);

// Before a fork, since children can share only an output.
void CopyAllOpenForWriting();

}  // namespace tine::guest
