#include "toolchain/kernel/files/linked_folders.h"

#include <algorithm>

#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/images.h"
#include "toolchain/kernel/files/passed_names.h"
#include "toolchain/kernel/files/paths.h"

namespace tine::kernel {
namespace {

// It makes no inodes, so a large folder that the test never looked into costs little. The entries of each depth below
// a folder are consecutive.
bool HasLinkBelow(const std::pair<int, std::uint64_t>& image_folder) {
  const auto [image, number] = image_folder;
  for (std::uint64_t begin = number, end = number + 1; begin < end;) {
    std::uint64_t next_begin = UINT64_MAX;
    std::uint64_t next_end = 0;
    for (; begin < end; ++begin) {
      const abi::ImageEntry& entry = EntryOf(image, begin);
      if (S_ISLNK(entry.mode)) return true;
      if (!S_ISDIR(entry.mode) || entry.size == 0) continue;
      next_begin = std::min(next_begin, entry.start);
      next_end = entry.start + entry.size;
    }
    begin = next_begin;
    end = next_end;
  }
  return false;
}

}  // namespace

InodePointer FollowLink(const Inode& folder, const std::string& name) {
  const Result<Entry> entry = Resolve(AT_FDCWD, Text(folder.Path(), "/", name), LastLink::kFollowed);
  return entry ? entry->inode : nullptr;
}

OutputFolders::OutputFolders(const InodePointer& own, bool follows_links) {
  if (!own) return;
  AddLink("", own);
  // NOLINTNEXTLINE(modernize-loop-convert): it grows.
  for (std::size_t top = 0; follows_links && top < tops_.size(); ++top) {
    Inode& folder = *tops_[top];
    AddLinksIn(folder, *NameOfTop(folder), /*is_own=*/top == 0);
  }
}

const std::string* OutputFolders::NameOfTop(const Inode& folder) const {
  const auto found = names_.find(folder.number);
  return found == names_.end() ? nullptr : &found->second;
}

void OutputFolders::AddLinksIn(Inode& folder, const std::string& name, bool is_own) {
  if (name.size() > kMostPathBytes || folder.behaviour) return;
  if (folder.is_unread() && (!is_own || std::ranges::none_of(folder.unread(), HasLinkBelow))) return;
  for (const auto& [entry, inode] : folder.entries()) {
    if (inode->is_folder() && NameOfTop(*inode) == nullptr) {
      AddLinksIn(*inode, Text(name, entry, "/"), is_own);
    } else if (const InodePointer end = S_ISLNK(inode->mode) ? FollowLink(folder, entry) : inode;
               end && end->is_folder() && !end->behaviour) {
      AddLink(Text(name, entry, "/"), end);
    }
  }
}

void OutputFolders::AddLink(const std::string& name, const InodePointer& folder) {
  std::string below;
  for (const Inode* above = folder.get(); above != nullptr; above = above->parent.get()) {
    if (const std::string* top = NameOfTop(*above)) return void(other_names_[name] = *top + below);
    below.insert(0, above->name + "/");
  }
  tops_.push_back(folder);
  names_[folder->number] = name;
}

}  // namespace tine::kernel
