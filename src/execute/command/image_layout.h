// From a tree of files to the bytes of its image. It reads no file. See abi/image.h.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "abi/image.h"
#include "base/bytes.h"
#include "base/error.h"

namespace tine {

// A folder that is given no time has that of its newest entry, and at least this: the start of 2000. Some formats
// of archive cannot hold 1970.
inline constexpr std::uint64_t kTimeOfEmptyFolderNs = 946'684'800'000'000'000;

// A folder, a file or a symbolic link.
struct ImageNode {
  std::uint16_t mode = 0;  // As st_mode.
  // A folder that has none gets that of its newest entry. That is for one which is only on the way to an image's
  // files, so that what comes and goes beside them, as in /tmp, does not change the image.
  std::uint64_t time_ns = 0;
  std::map<std::string, ImageNode> entries;  // Of a folder.
  std::string target;                        // Of a link.
  std::uint64_t size = 0;                    // Of a file.
  std::size_t contents = 0;           // Of a file: the caller's number for its bytes. Equal ones are stored once.
  std::vector<abi::ImageHole> holes;  // Of a file, from its start and in order. The same for equal `contents`.
};

struct ImageLayout {
  struct Piece {
    std::uint64_t start = 0;
    std::uint64_t size = 0;
    std::size_t contents = 0;
  };

  // kBadInput if it passes a limit of the format.
  static Result<ImageLayout> Of(const ImageNode& root);

  Bytes index;                // The image begins with it.
  std::vector<Piece> pieces;  // In order. All else is zeros.
  std::uint64_t image_bytes = 0;
};

}  // namespace tine
