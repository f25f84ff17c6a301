#include "toolchain/kernel/debug/unseen_files.h"

#include <algorithm>
#include <ranges>
#include "toolchain/kernel/files/images.h"
#include "toolchain/kernel/files/inode.h"

namespace tine::kernel {
namespace {

constexpr int kMostLinks = 40;

// What a name leads to: an inode, or entries of images that have none yet.
struct Place {
  std::uint32_t mode = 0;  // Zero if there is nothing.
  Inode* inode = nullptr;
  Inode::ImageEntries entries;  // Several only for a folder.

  const abi::ImageEntry& entry() const { return EntryOf(entries[0].first, entries[0].second); }
  std::string Target() const {
    return inode != nullptr ? inode->target : std::string(TextOf(entries[0].first, entry().start, entry().size));
  }
};

Place PlaceOf(Inode& inode) { return {.mode = inode.mode, .inode = &inode, .entries = inode.unread()}; }

// As Inode::entries would merge them.
Place Find(const Place& folder, const std::string& name) {
  Place found;
  if (folder.inode != nullptr && folder.inode->read_entries().contains(name)) {
    found = PlaceOf(*folder.inode->read_entries().find(name)->second);
  }
  for (const auto& [image, number] : folder.entries) {
    const auto name_of = [image](std::uint64_t i) {
      return TextOf(image, EntryOf(image, i).name_offset, EntryOf(image, i).name_bytes);
    };
    const abi::ImageEntry& listing = EntryOf(image, number);
    const auto numbers = std::views::iota(listing.start, listing.start + listing.size);
    const auto at = std::ranges::lower_bound(numbers, std::string_view(name), {}, name_of);
    if (at == numbers.end() || name_of(*at) != name) continue;
    const std::uint32_t mode = EntryOf(image, *at).mode;
    if (!S_ISDIR(mode) || !S_ISDIR(found.mode)) found = {.mode = mode};
    found.entries.emplace_back(image, *at);
  }
  return found;
}

Place Resolve(std::string path) {
  std::vector<Place> way = {PlaceOf(*RootFolder())};
  for (int links = 0; !path.empty();) {
    const std::size_t end = std::min(path.find('/'), path.size());
    const std::string name = path.substr(0, end);
    path.erase(0, end + 1);
    if (!S_ISDIR(way.back().mode)) return {};
    if (name == ".." && way.size() > 1) way.pop_back();
    if (name.empty() || name == "." || name == "..") continue;
    Place found = Find(way.back(), name);
    if (!S_ISLNK(found.mode)) {
      way.push_back(std::move(found));
      continue;
    }
    if (++links > kMostLinks) return {};
    path.insert(0, found.Target() + "/");
    if (path.starts_with('/')) way.resize(1);
  }
  return way.back();
}

}  // namespace

std::string ReadUnseen(const std::string& path, std::uint64_t offset, std::uint64_t size) {
  const Place file = Resolve(path);
  if (!S_ISREG(file.mode)) return {};
  if (file.inode != nullptr) return file.inode->contents.Read(offset, size);
  Contents contents;
  contents.SetFromImage(file.entries[0].first, file.entry().start, file.entry().size);
  return contents.Read(offset, size);
}

}  // namespace tine::kernel
