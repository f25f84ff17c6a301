#include "execute/command/image_memory.h"

#include "abi/command.h"
#include "base/check.h"
#include "execute/command/image_index.h"

namespace tine {
namespace {

using abi::command::PresenceBytes;
using abi::command::PresenceOffset;

std::unexpected<Error> FailAsBadImage(const Error& error) {
  return Fail(error.kind, "one of the test's images {}", error.message);
}

}  // namespace

Result<std::shared_ptr<ImageMemory>> ImageMemory::Make(std::uint64_t image_bytes) {
  if (image_bytes == 0 || image_bytes > abi::kMostImageBytes) {
    return Fail(ErrorKind::kBadInput, "a file of {} bytes is not an image; make one with `tine image`", image_bytes);
  }
  const std::uint64_t file_bytes = PresenceOffset(image_bytes) + PresenceBytes(image_bytes);
  Fd file = TRY(Fd::InMemory("tine-image", file_bytes));
  Fd read_only_file = TRY(file.ReopenReadOnly());
  Mapping mapping = TRY(Mapping::Of(file, file_bytes));
  return std::shared_ptr<ImageMemory>(
      new ImageMemory(image_bytes, std::move(file), std::move(read_only_file), std::move(mapping)));
}

Result<> ImageMemory::LoadIndex(const Reader& read) {
  if (has_index_) return {};
  const ByteView image = mapping_.bytes().first(image_bytes_);
  TRY(Load(0, 1, read));
  const Result<abi::ImageHeader> header = ReadImageHeader(image, image_bytes_);
  if (!header) return FailAsBadImage(header.error());
  const std::uint64_t index_bytes = abi::ImageIndexBytes(*header);
  TRY(Load(0, index_bytes, read));
  if (const Result<> checked = CheckImageIndex(*header, image.first(index_bytes)); !checked) {
    return FailAsBadImage(checked.error());
  }
  has_index_ = true;
  return {};
}

Result<> ImageMemory::Load(std::uint64_t offset, std::uint64_t size, const Reader& read) {
  CHECK(offset <= image_bytes_ && size <= image_bytes_ - offset);
  Bytes bytes;
  for (std::uint64_t chunk = offset / abi::kImageChunkBytes; chunk * abi::kImageChunkBytes < offset + size; ++chunk) {
    const std::atomic_ref is_present(mapping_.bytes()[PresenceOffset(image_bytes_) + chunk]);
    if (is_present != 0) continue;
    // Two tests may both fetch a chunk. They write the same bytes.
    const std::uint64_t start = chunk * abi::kImageChunkBytes;
    bytes.resize(std::min(abi::kImageChunkBytes, image_bytes_ - start));
    TRY(read(start, bytes));
    TRY(file_.WriteAt(start, bytes));
    if (is_present.exchange(1) == 0) loaded_bytes_ += bytes.size();
  }
  return {};
}

}  // namespace tine
