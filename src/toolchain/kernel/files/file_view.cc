#include "toolchain/kernel/files/file_view.h"

#include <sys/mman.h>
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/files/images.h"

namespace tine::kernel {

FileView::FileView(Contents& file) : place_(file.PlaceForViewing()) {
  place_.size = std::min(place_.size, kFileViewBytes);
  if (size() > 0) MapOnHost(kFileView, size(), PROT_READ, true, place_.file, place_.offset);
}

std::span<const std::uint8_t> FileView::Bytes(std::uint64_t offset, std::uint64_t count) const {
  if (offset >= size()) return {};
  count = std::min(count, size() - offset);
  if (const int image = place_.file - abi::command::kFirstImageFile; image >= 0)
    LoadFromImage(image, place_.offset + offset, count);
  return {reinterpret_cast<const std::uint8_t*>(kFileView + offset), count};
}

}  // namespace tine::kernel
