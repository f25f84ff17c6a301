#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <any>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

namespace tine::simulation {

// A node's data folder, of real files, and the memory of what in it has been synced. Each life of the node is given a
// new copy, so that it shares no lock or descriptor with the one that crashed.
class Disk {
 public:
  using Files = std::map<std::filesystem::path, std::string>;  // By path from the folder.

  explicit Disk(std::filesystem::path root) : root_(std::move(root)) {}

  // Makes the folder for the node's next life.
  std::filesystem::path Mount();
  const std::filesystem::path& folder() const { return folder_; }
  // For fsync: makes a file's contents durable, or a folder's list of files. It does nothing outside a mounted disk.
  // False if it fails.
  static bool Sync(const std::filesystem::path& path);
  // The next sync of a file that has changed fails. As Linux does, it then takes the pages that it could not write for
  // clean: they can be read from the cache, but no later sync writes them.
  void FailNextSync(bool fails) { fails_next_sync_ = fails; }
  bool fails_next_sync() const { return fails_next_sync_; }
  // It says that it has so much left, whatever is written. With none, no file can grow. By default it is never full.
  void set_free_bytes(std::optional<std::uint64_t> bytes) { free_bytes_ = bytes; }
  static std::optional<std::uint64_t> FreeBytesAt(const std::filesystem::path& path);
  static bool RefusesWrite(int fd, std::size_t end);
  // For pwrite and pread, to which only those pages matter. A read passes the cache with O_DIRECT, or with this flag.
  static constexpr int kPastCacheFlag = O_NOATIME;
  static void OnWritten(int fd, std::size_t offset, std::size_t size);
  static void OnRead(int fd, std::size_t offset, std::span<char> bytes);

  Files Current() const;
  // What a power cut would leave.
  Files Durable() const;
  static void WriteOut(const Files& files, const std::filesystem::path& folder);
  // What a model keeps here without the cost of a file. It is always synced, and grows old or is lost with the rest.
  std::any& model_state() { return model_state_; }

  // These two may be done under a running node.
  void FlipBit(const std::filesystem::path& file, std::size_t bit);
  // A file, or a folder with all that is in it. An empty path is the whole disk.
  void Erase(const std::filesystem::path& path);
  // How often either of those has been done, or a sync has failed.
  unsigned injuries() const { return injuries_; }

  // These three are for a node that is down.
  void LoseUnsyncedWrites() { replacement_ = Durable(); }
  void RollBack();
  void Empty();
  unsigned times_emptied() const { return times_emptied_; }
  // Chooses the moment that RollBack goes back to.
  void TakeCopy();

 private:
  // What is synced goes by inode, so that it follows a file or a folder that is renamed.
  using Listing = std::map<std::filesystem::path, ino_t>;

  static Disk* Holding(const std::filesystem::path& path);
  // Null unless the file has pages that a sync has dropped.
  static std::pair<Disk*, ino_t> WithDroppedPages(int fd);
  void AddDurable(const std::filesystem::path& folder, Files& files) const;
  bool SyncFile(ino_t inode, std::string contents);
  // Puts what the disk has in place of the dropped pages among `bytes`.
  void ShowDroppedPages(ino_t inode, std::size_t offset, std::span<char> bytes);

  static inline std::map<std::filesystem::path, Disk*> mounted_;

  std::filesystem::path root_;
  std::filesystem::path folder_;
  unsigned mounts_ = 0;
  unsigned injuries_ = 0;
  unsigned times_emptied_ = 0;
  bool fails_next_sync_ = false;
  std::optional<std::uint64_t> free_bytes_;
  std::map<ino_t, std::set<std::size_t>> dropped_pages_;
  std::optional<Files> replacement_ = Files();  // What the next life finds, if not what the last one left.
  std::map<ino_t, std::string> synced_files_;
  std::map<ino_t, Listing> synced_folders_;
  std::any model_state_;
  Files old_files_;
  std::any old_model_state_;
};

}  // namespace tine::simulation
