// TINE_HOME: where runs are kept when there is no cluster. docs/formats/home.md describes it.
#pragma once

#include <filesystem>
#include <memory>

#include "base/fd.h"
#include "runs/vault/vault.h"

namespace tine {

// One process's use of the folder. Garbage is collected by the last process to leave, when nobody can be in the middle
// of storing or reading anything.
class Home {
 public:
  // Of the folder of a PrivateCluster.
  static constexpr const char* kNodesExtension = ".cluster";

  // $TINE_HOME, or else this host's in the XDG data folder: see shared_home.h.
  static Result<std::filesystem::path> DefaultFolder();
  static Result<std::unique_ptr<Home>> Open(const std::filesystem::path& folder);
  ~Home();

  const std::filesystem::path& folder() const { return folder_; }
  Vault& vault() { return *vault_; }
  // For what only a live process needs. Whatever is left here unlocked is garbage.
  std::filesystem::path scratch_folder() const { return folder_ / "scratch"; }
  // Has the folder of each PrivateCluster, which is likewise garbage unless a manifest names it. Earlier releases,
  // which cannot tell, do not look here.
  std::filesystem::path nodes_folder() const { return folder_ / "run-nodes"; }

  // Says that there is, or may come to be, something to collect.
  void NoteGarbage() const;

 private:
  Home(std::filesystem::path folder, Fd in_use, std::unique_ptr<Vault> vault)
      : folder_(std::move(folder)), in_use_(std::move(in_use)), vault_(std::move(vault)) {}

  std::filesystem::path folder_;
  Fd in_use_;  // Holds a shared lock on the scratch folder.
  std::unique_ptr<Vault> vault_;
  // The release before this one locks the folder itself, and must be kept for its runs. Any account may be able to take
  // that lock, so nothing waits long for it.
  Fd whole_in_use_;
};

}  // namespace tine
