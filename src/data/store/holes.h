// Writing a file so that its blocks of zeros take no room on the disk.
#pragma once

#include <functional>

#include "base/fd.h"

namespace tine {

// Visits, in order, stretches that together are `bytes`, with their offsets in it. Each is all whole blocks of zeros,
// or has none. `bytes` begins a block.
using VisitStretch = std::function<Result<>(std::uint64_t offset, ByteView stretch, bool is_hole)>;
Result<> SplitAtHoles(ByteView bytes, const VisitStretch& visit);

// As Fd::WriteAt, but a hole at the end does not make the file longer.
Result<> WriteWithHoles(const Fd& file, std::uint64_t offset, ByteView bytes);

}  // namespace tine
