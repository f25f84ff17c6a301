#include "execute/command/image_stack.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <ranges>
#include <utility>

#include "abi/image.h"
#include "execute/command/image_layout.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // As on Linux.

class Index {
 public:
  explicit Index(ByteView image) : image_(image) { std::memcpy(&header_, image.data(), sizeof header_); }

  std::uint64_t count() const { return header_.entry_count; }
  abi::ImageEntry Entry(std::uint64_t number) const {
    abi::ImageEntry entry;
    std::memcpy(&entry, &image_[sizeof header_ + number * sizeof entry], sizeof entry);
    return entry;
  }
  std::string_view Text(std::uint64_t offset, std::uint64_t size) const {
    return AsText(image_.subspan(abi::ImageTextOffset(header_) + offset, size));
  }
  std::string_view Name(std::uint64_t number) const {
    return Text(Entry(number).name_offset, Entry(number).name_bytes);
  }

  std::optional<abi::ImageEntry> Find(const abi::ImageEntry& folder, std::string_view name) const {
    const auto numbers = std::views::iota(folder.start, folder.start + folder.size);
    const auto found = std::ranges::lower_bound(numbers, name, {}, std::bind_front(&Index::Name, this));
    return found != numbers.end() && Name(*found) == name ? std::optional(Entry(*found)) : std::nullopt;
  }

  fs::path PathOf(std::uint64_t number) const {
    std::string path;
    for (std::uint64_t above = number; above-- > 0;) {
      const abi::ImageEntry folder = Entry(above);
      if (!S_ISDIR(folder.mode) || number < folder.start || number - folder.start >= folder.size) continue;
      path.insert(0, "/" + std::string(Name(std::exchange(number, above))));
    }
    return path;
  }

 private:
  ByteView image_;
  abi::ImageHeader header_;
};

fs::path FollowFrom(fs::path at, const fs::path& rest, const TargetAt& target_at, int& links_left) {
  for (const fs::path& part : rest) {
    if (part.empty() || part == ".") continue;
    at = part == ".." ? at.parent_path() : at / part;
    if (const std::string target = target_at(at); !target.empty() && links_left-- > 0) {
      at = FollowFrom(at.parent_path(), target, target_at, links_left);
    }
  }
  return at;
}

}  // namespace

fs::path FollowPath(const fs::path& path, const TargetAt& target_at) {
  int links_left = kMostLinks;
  return FollowFrom("/", path, target_at, links_left);
}

std::optional<std::pair<ByteView, abi::ImageEntry>> ImageStack::Find(const fs::path& real) const {
  for (const ByteView image : images_ | std::views::reverse) {
    const Index index(image);
    std::optional<abi::ImageEntry> entry = index.Entry(0);
    for (const fs::path& part : real.relative_path()) {
      if (!S_ISDIR(entry->mode)) return {};  // It has replaced whatever earlier images have there.
      if (entry = index.Find(*entry, part.native()); !entry) break;
    }
    if (!entry) continue;
    if (entry->mode == abi::kImageModeOfGone) return {};
    return std::pair(image, *entry);
  }
  return {};
}

std::vector<std::string> ListPaths(ByteView image) {
  const Index index(image);
  std::vector<std::string> paths(index.count());
  for (std::uint64_t number = 0; number < index.count(); ++number) {
    const abi::ImageEntry folder = index.Entry(number);
    for (std::uint64_t child = folder.start; S_ISDIR(folder.mode) && child < folder.start + folder.size; ++child) {
      paths[child] = paths[number] + "/" + std::string(index.Name(child));
    }
  }
  return paths;
}

ImageStack::Entry ImageStack::At(const fs::path& real) const {
  const auto found = Find(real);
  if (!found) return {};
  const auto& [image, entry] = *found;
  return {entry.mode, entry.time_ns,
          std::string(S_ISLNK(entry.mode) ? Index(image).Text(entry.start, entry.size) : "")};
}

bool ImageStack::HasOwnTime(const fs::path& folder) const {
  const auto found = Find(folder);
  if (!found || !S_ISDIR(found->second.mode)) return false;
  const auto& [image, entry] = *found;
  std::uint64_t newest_ns = kTimeOfEmptyFolderNs;
  for (std::uint64_t i = 0; i < entry.size; ++i) {
    newest_ns = std::max(newest_ns, Index(image).Entry(entry.start + i).time_ns);
  }
  return entry.time_ns != newest_ns;
}

std::optional<fs::path> FindPrivateFile(ByteView image) {
  const Index index(image);
  for (std::uint64_t number = 0; number < index.count(); ++number) {
    const abi::ImageEntry entry = index.Entry(number);
    if (S_ISREG(entry.mode) && entry.size > 0 && (entry.mode & (S_IRGRP | S_IROTH)) == 0) return index.PathOf(number);
  }
  // Only the root's mode tells a closed folder that was packed from one that is on the way to what was.
  const auto is_closed = [&](std::uint64_t number) {
    return S_ISDIR(index.Entry(number).mode) && (index.Entry(number).mode & (S_IXGRP | S_IXOTH)) == 0;
  };
  for (std::uint64_t number = index.count(); is_closed(0) && number-- > 0;) {
    if (is_closed(number)) return index.PathOf(number);
  }
  return std::nullopt;
}

}  // namespace tine
