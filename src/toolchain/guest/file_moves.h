// A file's position is each task's own, but a reader that reads ahead in it is memory, which is merged. So the join of
// a child that moved an inherited file leaves its parent with no position there. See journal/streams.md.
#pragma once

#include <cstdint>
#include <span>

#include "toolchain/guest/moment.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

struct Fork;

struct FileMove {
  Moment opened;        // Names the open file, or the stream from fopencookie.
  std::uint64_t depth;  // Of the highest task that loses its position.
};

// The move reaches the parent if the fork keeps everything or is among `also`, and so on upwards.
void NoteMove(Moment opened, std::span<const Fork* const> also = {});

// In a child that is ending, and then each in its parent.
PrivateVector<FileMove> FileMoves();
void AdoptMove(const FileMove& move);

// For a use of a file that has no position.
[[noreturn]] void FailWithoutPosition(const PrivateString& file);

}  // namespace tine::guest
