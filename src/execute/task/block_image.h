// A block's image is what a checkpoint holds of a block that is mapped to be written: each line of 64 bytes that is
// marked or differs from the baseline, with its marks. Unlike an edit, it is made at the speed of a copy whatever the
// marks.
#pragma once

#include <functional>

#include "data/workspace/own_write.h"

namespace tine {

// Makes one image after another.
class BlockImageWriter {
 public:
  // The bytes are valid until the next call. There are none if nothing was written.
  ByteView Write(const Block& contents, const Block& marks, const Block& baseline, Pages pages);
  // Whether the last of those had a byte of marks that only a wild store can leave. No image has that.
  bool saw_wild_store() const { return saw_wild_store_; }
  ByteView Write(std::span<const WrittenLine> lines);

  // Before each page that has lines. It has a bit for each of them.
  struct PageHeader {
    std::uint64_t page = 0;
    std::uint64_t written = 0;
    std::uint64_t with_marks = 0;  // The rest have those of the line before.
    std::uint64_t with_bytes = 0;  // The rest are zeros.
  };

 private:
  static constexpr std::size_t kMostBytes =
      kBlockBytes + sizeof(Bitmap::Words) + kBlockBytes / kPageBytes * sizeof(PageHeader);

  Bytes image_ = Bytes(kMostBytes);
  bool saw_wild_store_ = false;
};

// `contents` is the block's baseline, and its marks are clear. They are asked for only if it has any. False if the
// image is malformed.
bool ApplyBlockImage(ByteView image, Block& contents, const std::function<Block&()>& get_marks);

}  // namespace tine
