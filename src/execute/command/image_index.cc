#include "execute/command/image_index.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/check.h"

namespace tine {
namespace {

class Index {
 public:
  Index(const abi::ImageHeader& header, ByteView bytes)
      : header_(header), bytes_(bytes), text_(AsText(bytes.subspan(abi::ImageTextOffset(header)))) {}

  abi::ImageEntry Entry(std::uint64_t number) const {
    abi::ImageEntry entry;
    std::memcpy(&entry, &bytes_[sizeof header_ + number * sizeof entry], sizeof entry);
    return entry;
  }

  // Of a folder whose entries must start at `first`.
  bool HasGoodEntries(const abi::ImageEntry& folder, std::uint64_t first) const {
    if (folder.size == 0) return true;
    if (folder.start != first || folder.size > header_.entry_count - first) return false;
    std::string_view last;
    for (std::uint64_t number = first; number < first + folder.size; ++number) {
      const abi::ImageEntry entry = Entry(number);
      const auto name = Text(entry.name_offset, entry.name_bytes, abi::kMostImageNameBytes);
      if (!name || *name <= last || name->contains('/') || *name == "." || *name == "..") return false;
      last = *name;
    }
    return true;
  }

  bool HasGoodContents(const abi::ImageEntry& entry) const {
    if (S_ISLNK(entry.mode)) return Text(entry.start, entry.size, abi::kMostImageTargetBytes).has_value();
    if (!S_ISREG(entry.mode)) {
      return entry.mode == abi::kImageModeOfGone || (entry.mode & S_IFMT) == abi::kImageKindOfAmended;
    }
    return entry.size == 0 || (entry.start % abi::ImageAlignment(entry.size) == 0 && entry.start >= bytes_.size() &&
                               entry.start < header_.image_bytes && entry.size <= header_.image_bytes - entry.start);
  }

 private:
  std::optional<std::string_view> Text(std::uint64_t offset, std::uint64_t size, std::uint64_t most_bytes) const {
    if (size == 0 || size > most_bytes || offset > text_.size() || size > text_.size() - offset) return std::nullopt;
    const std::string_view text = text_.substr(offset, size);
    if (text.contains('\0')) return std::nullopt;
    return text;
  }

  const abi::ImageHeader& header_;
  ByteView bytes_;
  std::string_view text_;
};

std::unexpected<Error> FailAsDamaged(std::string_view part) {
  return Fail(ErrorKind::kBadInput, "is damaged, in {}; make it again with `tine image`", part);
}

}  // namespace

Result<abi::ImageHeader> ReadImageHeader(ByteView start, std::uint64_t image_bytes) {
  abi::ImageHeader header{.magic = {}};
  if (start.size() >= sizeof header) std::memcpy(&header, start.data(), sizeof header);
  if (header.magic != abi::kImageMagic) {
    return Fail(ErrorKind::kBadInput, "is not an image; make one with `tine image`");
  }
  if (header.version != abi::kImageVersion) {
    return Fail(ErrorKind::kBadInput, "is an image of format {}, and this release reads format {}", header.version,
                abi::kImageVersion);
  }
  if (header.image_bytes != image_bytes) {
    return Fail(ErrorKind::kBadInput, "has {} bytes, and should have {}; copy it again, or make it with `tine image`",
                image_bytes, header.image_bytes);
  }
  if (image_bytes > abi::kMostImageBytes || image_bytes % abi::kImagePageBytes != 0 || header.entry_count == 0 ||
      header.text_bytes > abi::kMostImageIndexBytes || header.newest_time_ns > abi::kLatestImageTimeNs ||
      abi::ImageIndexBytes(header) > std::min(image_bytes, abi::kMostImageIndexBytes)) {
    return FailAsDamaged("its header");
  }
  return header;
}

Result<> CheckImageIndex(const abi::ImageHeader& header, ByteView index_bytes) {
  CHECK(index_bytes.size() == abi::ImageIndexBytes(header));
  const Index index(header, index_bytes);
  if (!S_ISDIR(index.Entry(0).mode)) return FailAsDamaged("its root");
  std::uint64_t listed = 1;  // How many entries are in the folders so far.
  for (std::uint64_t number = 0; number < header.entry_count; ++number) {
    const abi::ImageEntry entry = index.Entry(number);
    const bool is_folder = S_ISDIR(entry.mode);
    if (number >= listed || entry.time_ns > header.newest_time_ns ||
        !(is_folder ? index.HasGoodEntries(entry, listed) : index.HasGoodContents(entry))) {
      return FailAsDamaged(fmt::format("entry {} of its index", number));
    }
    if (is_folder) listed += entry.size;
  }
  return {};
}

}  // namespace tine
