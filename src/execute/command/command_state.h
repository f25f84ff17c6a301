// All that a checkpoint needs of a command's kernel and processes. See docs/formats/checkpoint.md.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/fields.h"
#include "base/hash.h"

namespace tine {

// Some pages of 64 KiB of memory, or of the shared file.
struct SavedBlock {
  static constexpr std::uint64_t kPageBytes = 4096;
  static constexpr std::uint64_t kPages = 16;
  static constexpr std::uint64_t kBytes = kPages * kPageBytes;

  std::uint32_t pages = 0;  // A bit for each.
  Hash bytes;               // Theirs, end to end.
  TINE_FIELDS(pages, bytes)
  bool Valid() const { return pages != 0 && pages >> kPages == 0; }
};
using SavedBlocks = std::map<std::uint64_t, SavedBlock>;  // By address, over SavedBlock::kBytes.

// For each slot that has a file among the LongFiles: whether that has the latest of each piece.
using StoredPieces = std::map<std::uint64_t, std::vector<std::uint8_t>>;

struct CommandState {
  std::uint64_t calls = 0;
  std::chrono::nanoseconds processor_time{};
  std::vector<std::string> warnings;
  StoredPieces stored_pieces;
  SavedBlocks shared_file;
  std::map<std::uint64_t, SavedBlocks> spaces;  // By abi::command::Space::id.
  TINE_FIELDS(calls, processor_time, warnings, stored_pieces, shared_file, spaces)
};

using SaveBlob = std::function<Result<Hash>(ByteView)>;
using ReadSavedBlob = std::function<Result<Bytes>(const Hash&)>;

}  // namespace tine
