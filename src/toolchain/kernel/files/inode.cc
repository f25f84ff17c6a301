#include "toolchain/kernel/files/inode.h"

#include <algorithm>
#include "abi/withheld_file.h"
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/files/images.h"

namespace tine::kernel {
namespace {

constinit std::uint64_t last_number = 1;

}  // namespace

InodePointer Inode::Make(std::uint32_t mode) {
  auto inode = std::make_shared<Inode>();
  inode->number = ++last_number;
  inode->mode = mode;
  inode->accessed = inode->modified = inode->changed = Today();
  return inode;
}

InodePointer Inode::Make(std::uint32_t mode, Behaviour behaviour) {
  InodePointer inode = Make(mode);
  inode->behaviour = std::make_unique<Behaviour>(std::move(behaviour));
  return inode;
}

void Inode::NoteModified() { modified = changed = DateChangeOf(*this); }

void Inode::LookForMappedWrites() const {
  if (const auto writes = mapped_writes.lock()) writes->Look();
}

std::string Inode::Path() const {
  std::string path;
  for (const Inode* inode = this; inode->parent; inode = inode->parent.get()) path.insert(0, "/" + inode->name);
  return !path.empty() ? path : this == RootFolder().get() ? "/" : name;
}

struct stat Inode::Status() {
  LookForMappedWrites();
  struct stat status{};
  status.st_dev = 1;
  status.st_ino = number;
  status.st_mode = mode;
  status.st_nlink = parent || is_folder() ? links : S_ISREG(mode) ? 0 : 1;
  if (is_folder() && links > 0) {
    status.st_nlink = 2 + std::ranges::count_if(entries(), [](const auto& entry) { return entry.second->is_folder(); });
  }
  status.st_uid = status.st_gid = kUserId;
  status.st_rdev = device;
  status.st_size = is_folder() ? kPageBytes : S_ISLNK(mode) ? target.size() : contents.size();
  status.st_blksize = kPageBytes;
  status.st_blocks = S_ISLNK(mode) ? 0 : (PageEnd(status.st_size) - contents.holes().bytes()) / S_BLKSIZE;
  status.st_atim = ToTimespec(accessed);
  status.st_mtim = ToTimespec(modified);
  status.st_ctim = ToTimespec(changed);
  return status;
}

const std::map<std::string, InodePointer>& Inode::entries() {
  for (const auto& [image, folder_number] : std::exchange(unread_, {})) {
    const abi::ImageEntry& folder = EntryOf(image, folder_number);
    for (std::uint64_t i = folder.start; i < folder.start + folder.size; ++i) {
      const abi::ImageEntry& entry = EntryOf(image, i);
      const std::string entry_name(TextOf(image, entry.name_offset, entry.name_bytes));
      if (entry.mode == abi::kImageModeOfGone) {
        entries_.erase(entry_name);
        continue;
      }
      const bool amends = (entry.mode & S_IFMT) == abi::kImageKindOfAmended;
      if (amends && !entries_.contains(entry_name)) continue;
      InodePointer& inode = entries_[entry_name];
      if (!amends && (!inode || !inode->is_folder() || !S_ISDIR(entry.mode))) {
        inode = Make(entry.mode);
        inode->links = 1;
        inode->parent = shared_from_this();
        inode->name = entry_name;
        inode->is_withheld = entry.mode == abi::kModeOfWithheldFile;
      }
      inode->mode = (inode->mode & S_IFMT) | (entry.mode & ALLPERMS);
      inode->accessed = inode->modified = inode->changed = DateOfImageTime(entry.time_ns);
      if (S_ISDIR(entry.mode)) inode->AddImageFolder(image, i);
      if (S_ISLNK(entry.mode)) inode->target = TextOf(image, entry.start, entry.size);
      if (S_ISREG(entry.mode)) inode->contents.SetFromImage(image, entry.start, entry.size);
    }
  }
  return entries_;
}

InodePointer Inode::Find(const std::string& entry) {
  if (const auto found = entries().find(entry); found != entries_.end()) return found->second;
  InodePointer made = behaviour && behaviour->find ? behaviour->find(entry) : nullptr;
  if (!made || made->parent) return made;
  // It is made afresh each time, and must seem the same.
  made->number = number;
  for (const char byte : entry) made->number = Mix(made->number, byte) >> 33 | 1U << 31;
  made->links = 1;
  made->parent = shared_from_this();
  made->name = entry;
  return made;
}

std::vector<std::string> Inode::Names() {
  std::vector<std::string> names = behaviour && behaviour->list ? behaviour->list() : std::vector<std::string>();
  for (const auto& [entry, inode] : entries()) names.push_back(entry);
  std::ranges::sort(names);
  return names;
}

void Inode::Add(const std::string& entry, const InodePointer& inode) {
  if (entries().contains(entry)) Remove(entry);
  entries_[entry] = inode;
  // A second name leaves the first as its path.
  const bool has_path =
      inode->parent && inode->parent->entries_.contains(inode->name) && inode->parent->entries_[inode->name] == inode;
  if (!has_path) {
    inode->parent = shared_from_this();
    inode->name = entry;
  }
  ++inode->links;
  inode->is_new = true;
  NoteNameTaken(*this, entry, *inode);
  inode->changed = Today();
  NoteModified();
}

void Inode::Remove(const std::string& entry) {
  const auto removed = entries_.extract(entry);
  --removed.mapped()->links;
  NoteNameGone(*this, entry, *removed.mapped());
  removed.mapped()->changed = Today();
  NoteModified();
}

const InodePointer& RootFolder() {
  static const InodePointer root = [] {
    InodePointer folder = Inode::Make(S_IFDIR | 0755);
    folder->links = 1;
    for (std::uint64_t image = 0; image < launch().image_count; ++image) folder->AddImageFolder(image, 0);
    return folder;
  }();
  return root;
}

void FailIfWithheld(const Inode& file) {
  if (file.is_withheld) FailTest(file.Path().append(abi::kIsWithheld));
}

void TraceOpen(const Inode& file) {
  if ((launch().options & abi::command::kTraceOpens) != 0) SendToNode(MessageKind::kTrace, file.Path());
}

}  // namespace tine::kernel
