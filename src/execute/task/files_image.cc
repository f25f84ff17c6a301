#include "execute/task/files_image.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

namespace tine {
namespace {

// A list's files have no modes, and any may be a script.
constexpr std::uint16_t kPermissions = 0755;

ImageNode& MakeWayTo(const std::filesystem::path& path, ImageNode& root) {
  ImageNode* node = &root;
  for (const std::filesystem::path& part : path.relative_path()) {
    if (!S_ISDIR(node->mode)) *node = {.mode = S_IFDIR | kPermissions};
    node = &node->entries[part];
  }
  return *node;
}

}  // namespace

Result<FilesImage> FilesImage::Make(std::span<const FileSet* const> sets, const std::string& folder,
                                    std::uint64_t time_ns) {
  FilesImage image;
  ImageNode root = {.mode = S_IFDIR | kPermissions};
  for (const FileSet* set : sets) {
    for (const auto& [name, file] : *set) {
      MakeWayTo(std::filesystem::path(folder) / name, root) = {
          .mode = S_IFREG | kPermissions, .time_ns = time_ns, .size = file.size, .contents = image.files_.size()};
      image.files_.push_back(file);
    }
  }
  image.layout_ = TRY(ImageLayout::Of(root));
  return image;
}

Result<> FilesImage::Read(std::uint64_t offset, MutableByteView bytes, BlobSource& source) const {
  std::ranges::fill(bytes, 0);
  const std::uint64_t end = offset + bytes.size();
  if (const ByteView index = layout_.index; offset < index.size()) {
    std::ranges::copy(index.subspan(offset, std::min(end, index.size()) - offset), bytes.begin());
  }
  const auto end_of = [](const ImageLayout::Piece& piece) { return piece.start + piece.size; };
  auto piece = std::ranges::upper_bound(layout_.pieces, offset, {}, end_of);
  for (; piece != layout_.pieces.end() && piece->start < end; ++piece) {
    const std::uint64_t from = std::max(offset, piece->start);
    const FileReader reader(source, files_[piece->contents]);
    std::ranges::copy(TRY(reader.ReadRange(from - piece->start, std::min(end, end_of(*piece)) - from)),
                      bytes.subspan(from - offset).begin());
  }
  return {};
}

}  // namespace tine
