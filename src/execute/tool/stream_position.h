#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace tine {

// How much of a tool's stderr has gone by. It counts lines, so that two runs of a tool are at the same place even if
// their messages give times of different lengths.
struct StreamPosition {
  std::uint64_t lines = 0;
  std::uint64_t column = 0;
  auto operator<=>(const StreamPosition&) const = default;

  // Passes over `bytes`, but not beyond `end`. Returns the rest.
  ByteView Advance(ByteView bytes, StreamPosition end = {.lines = UINT64_MAX, .column = 0}) {
    for (; !bytes.empty() && *this < end; bytes = bytes.subspan(1)) {
      const bool ends_line = AsText(bytes).front() == '\n';
      lines += ends_line ? 1 : 0;
      column = ends_line ? 0 : column + 1;
    }
    return bytes;
  }
};

}  // namespace tine
