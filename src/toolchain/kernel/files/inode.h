// The test's file system: its images, with all that it has written laid over them. None of it is the host's.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <functional>
#include <map>
#include <vector>
#include "toolchain/kernel/core/clock.h"
#include "toolchain/kernel/files/contents.h"
#include "toolchain/kernel/files/dates.h"

namespace tine::kernel {

// Of the one user, and of its group. It owns every file.
inline constexpr int kUserId = 1000;

class File;
class Inode;
using FilePointer = std::shared_ptr<File>;
using InodePointer = std::shared_ptr<Inode>;

// What makes a device, or something under /proc, unlike other inodes of its kind.
struct Behaviour {
  std::function<Result<FilePointer>(const InodePointer& inode, int flags)> open;
  std::function<std::string()> text;          // A file's contents as it is opened, or a link's target.
  std::function<InodePointer()> destination;  // Where a link leads, whatever its target says.
  // A folder's entries, besides those that it holds. The second gives null for another name.
  std::function<std::vector<std::string>()> list;
  std::function<InodePointer(const std::string& name)> find;
};

class Inode : public std::enable_shared_from_this<Inode> {
 public:
  using ImageEntries = std::vector<std::pair<int, std::uint64_t>>;  // Each is an image, and a number in its index.

  // With no name yet. Inodes are numbered in the order in which they are made, or their folders first looked into.
  static InodePointer Make(std::uint32_t mode);
  static InodePointer Make(std::uint32_t mode, Behaviour behaviour);

  // `access` is of R_OK, W_OK and X_OK.
  bool Allows(int access) const { return (mode >> 6 & access) == static_cast<unsigned>(access); }
  bool is_folder() const { return S_ISDIR(mode); }
  std::string Path() const;
  std::string Target() const { return behaviour && behaviour->text ? behaviour->text() : target; }
  struct stat Status();
  void NoteModified();
  void LookForMappedWrites() const;

  // These are for a folder.
  InodePointer Find(const std::string& entry);  // Null if there is none.
  std::vector<std::string> Names();             // In order.
  void Add(const std::string& entry, const InodePointer& inode);
  void Remove(const std::string& entry);
  void AddImageFolder(int image, std::uint64_t entry) { unread_.emplace_back(image, entry); }
  // If it has never been looked into, nothing under it has changed.
  bool is_unread() const { return !unread_.empty(); }
  const std::map<std::string, InodePointer>& entries();
  // What that would merge.
  const std::map<std::string, InodePointer>& read_entries() const { return entries_; }
  const ImageEntries& unread() const { return unread_; }

  std::uint64_t number = 0;
  std::uint32_t mode = 0;
  std::uint32_t links = 0;   // Its names.
  bool is_new = false;       // The test made it, or gave it a name.
  bool is_withheld = false;  // See abi/withheld_file.h. It stays so, whatever mode or name it is given.
  std::uint64_t device = 0;
  Nanoseconds accessed = 0, modified = 0, changed = 0;
  CacheSigns cache_signs;
  std::weak_ptr<MappedWrites> mapped_writes;
  std::weak_ptr<void> mappings;  // It lives while any process has the file mapped.
  // Where it was made, or last renamed to.
  InodePointer parent;
  std::string name;

  Contents contents;
  std::string target;
  std::weak_ptr<void> user;  // The pipe of a named one, or the socket that is bound here.
  std::unique_ptr<Behaviour> behaviour;

 private:
  std::map<std::string, InodePointer> entries_;
  ImageEntries unread_;  // Folders of images, yet to be merged into `entries_`.
};

const InodePointer& RootFolder();

// For each use of a file whose result an export would have changed.
void FailIfWithheld(const Inode& file);
// See abi::command::kTraceOpens.
void TraceOpen(const Inode& file);

}  // namespace tine::kernel
