#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

namespace tine::simulation {

// A node's data folder, of real files, and the memory of what in it has been synced. Each life of the node is given a
// new copy, so that it shares no lock or descriptor with the one that crashed.
class Disk {
 public:
  explicit Disk(std::filesystem::path root) : root_(std::move(root)) {}

  // Makes the folder for the node's next life.
  std::filesystem::path Mount();
  const std::filesystem::path& folder() const { return folder_; }
  // For fsync: makes a file's contents durable, or a folder's list of files. It does nothing outside a mounted disk.
  static void Sync(const std::filesystem::path& path);

  // These three are for a node that is down.
  void LoseUnsyncedWrites();
  void RollBack() { Replace(old_); }
  void Empty() { Replace({}); }
  // Chooses the moment that RollBack goes back to.
  void TakeCopy() { old_ = Current(); }

 private:
  using Image = std::map<std::filesystem::path, std::string>;  // By path from the folder.

  Image Current() const;
  void Replace(Image image);

  static inline std::map<std::filesystem::path, Disk*> mounted_;

  std::filesystem::path root_;
  std::filesystem::path folder_;
  unsigned mounts_ = 0;
  std::optional<Image> replacement_ = Image();
  Image synced_;
  std::set<std::filesystem::path> listed_;  // In their folders, when those were last synced.
  Image old_;
};

}  // namespace tine::simulation
