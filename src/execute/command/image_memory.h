#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/fd.h"

namespace tine {

// As much of one image as tests have asked for, in a sparse file in memory. A run's tests on a node share one, each
// through a descriptor that cannot write. It is thread-safe, and holds no lock while it waits for bytes.
class ImageMemory {
 public:
  // Fills `bytes` from the image at `offset`. The range is a chunk: see abi::kImageChunkBytes.
  using Reader = std::function<Result<>(std::uint64_t offset, MutableByteView bytes)>;

  // It reads nothing yet.
  static Result<std::shared_ptr<ImageMemory>> Make(std::uint64_t image_bytes);

  // The first time, it also checks it: kBadInput if that is no image, or a damaged one.
  Result<> LoadIndex(const Reader& read);
  // The range must lie within the image.
  Result<> Load(std::uint64_t offset, std::uint64_t size, const Reader& read);

  // After LoadIndex. Of the rest, only what has been loaded is there.
  ByteView bytes() const { return mapping_.bytes().first(image_bytes_); }
  std::uint64_t image_bytes() const { return image_bytes_; }
  std::uint64_t loaded_bytes() const { return loaded_bytes_; }  // The memory that it takes.
  const Fd& read_only_file() const { return read_only_file_; }

 private:
  ImageMemory(std::uint64_t image_bytes, Fd file, Fd read_only_file, Mapping mapping)
      : image_bytes_(image_bytes),
        file_(std::move(file)),
        read_only_file_(std::move(read_only_file)),
        mapping_(std::move(mapping)) {}

  const std::uint64_t image_bytes_;
  const Fd file_;
  const Fd read_only_file_;
  const Mapping mapping_;
  std::atomic<bool> has_index_ = false;
  std::atomic<std::uint64_t> loaded_bytes_ = 0;
};

}  // namespace tine
