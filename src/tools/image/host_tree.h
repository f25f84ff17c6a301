// Some of this host's files, on their way into an image.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <span>

#include "execute/command/image_layout.h"

namespace tine {

// Whether a real path is, or is below, a folder that only its owner may enter. Those that also hold one of the `bases`,
// where the user works, do not count, or nothing in a home of mode 700 could be shared.
bool IsInClosedFolder(const std::filesystem::path& real, std::span<const std::filesystem::path> bases);

class HostTree {
 public:
  // Asked of each real, absolute path below those that are added.
  using LeaveOut = std::function<bool(const std::filesystem::path&)>;

  // `bases` are real paths, for IsInClosedFolder.
  HostTree(LeaveOut leave_out, std::vector<std::filesystem::path> bases)
      : leave_out_(std::move(leave_out)), bases_(std::move(bases)) {}

  // A file, or a folder and all below it, with every symbolic link on the way there. Links below it are kept as links.
  // Devices, sockets, pipes and other images are left out. Every error is kBadInput.
  Result<> Add(const std::filesystem::path& path);
  // Only the folders and links that lead to `path`. It returns where that really is.
  Result<std::filesystem::path> AddWayTo(const std::filesystem::path& path);
  // /usr without /usr/local, the links into it, and what its programs need of /etc.
  Result<> AddSystem();

  // These two do nothing unless that real path is a folder of the tree. The first is for one whose time Tine's own
  // writes change, and gives it that of its newest entry.
  void ForgetTimeOf(const std::filesystem::path& real);
  void DropIfEmpty(const std::filesystem::path& real);

  // From now on, Add fails once the files have more bytes.
  void set_most_bytes(std::uint64_t bytes) { most_bytes_ = bytes; }
  // The real path of each symbolic link in a folder that was added, in order of adding.
  const std::vector<std::filesystem::path>& links() const { return links_; }
  // A file that only its owner can read, for its own permissions or for those of a folder above it.
  const std::optional<std::filesystem::path>& private_file() const { return private_file_; }
  std::size_t file_count() const { return sources_.size(); }
  // If any was left out because this user may not read it.
  std::optional<std::string> DescribeUnreadable() const;

  // If it has a private file, its root has mode 700. No test sees that.
  Result<ImageLayout> LayOut();
  // Gives `write` the whole image, in order. kBadInput if a file has changed since it was added.
  Result<> Write(const ImageLayout& layout, const std::function<Result<>(ByteView)>& write) const;

 private:
  struct Source {
    std::filesystem::path path;
    std::uint64_t time_ns = 0;
  };

  // Its folder must be there already.
  ImageNode& NodeAt(const std::filesystem::path& real);
  ImageNode* FindFolder(const std::filesystem::path& real);
  // Without a folder's entries or time.
  Result<> Describe(const std::filesystem::path& real, const struct stat& status, ImageNode& node);
  Result<> AddEntries(const std::filesystem::path& real, ImageNode& folder, const LeaveOut& leave_out,
                      bool is_closed = false);

  const LeaveOut leave_out_;
  const std::vector<std::filesystem::path> bases_;
  ImageNode root_ = {.mode = S_IFDIR | 0755};
  std::vector<Source> sources_;  // By ImageNode::contents.
  std::map<std::pair<dev_t, ino_t>, std::size_t> by_inode_;
  std::vector<std::filesystem::path> unreadable_;
  std::vector<std::filesystem::path> links_;
  std::optional<std::filesystem::path> private_file_;
  std::uint64_t bytes_ = 0;
  std::uint64_t most_bytes_ = UINT64_MAX;
};

// Whether neither its group nor others may read that file, or pass through that folder.
bool IsOwnersOnly(const struct stat& status);
bool IsImage(const std::filesystem::path& path);
// As an image has it.
std::uint64_t TimeOf(const struct stat& status);
std::vector<abi::ImageHole> HolesOf(const std::filesystem::path& file, const struct stat& status);

}  // namespace tine
