#pragma once

#include <sys/types.h>

#include <any>
#include <filesystem>
#include <map>
#include <optional>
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
  static void Sync(const std::filesystem::path& path);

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
  // How often either of those has been done.
  unsigned injuries() const { return injuries_; }

  // These three are for a node that is down.
  void LoseUnsyncedWrites() { replacement_ = Durable(); }
  void RollBack();
  void Empty();
  // Chooses the moment that RollBack goes back to.
  void TakeCopy();

 private:
  // What is synced goes by inode, so that it follows a file or a folder that is renamed.
  using Listing = std::map<std::filesystem::path, ino_t>;

  void AddDurable(const std::filesystem::path& folder, Files& files) const;

  static inline std::map<std::filesystem::path, Disk*> mounted_;

  std::filesystem::path root_;
  std::filesystem::path folder_;
  unsigned mounts_ = 0;
  unsigned injuries_ = 0;
  std::optional<Files> replacement_ = Files();  // What the next life finds, if not what the last one left.
  std::map<ino_t, std::string> synced_files_;
  std::map<ino_t, Listing> synced_folders_;
  std::any model_state_;
  Files old_files_;
  std::any old_model_state_;
};

}  // namespace tine::simulation
