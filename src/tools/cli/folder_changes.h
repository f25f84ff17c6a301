// What a program that was started directly did to its user's folder, as the run's input log has it. The log has only
// the attempts that counted, and each change once.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "abi/user_folder.h"
#include "runs/run/given_log.h"
#include "tools/client/user_folder.h"

namespace tine {

// Paths are this host's, and have no link before their last part.
struct FolderChange : abi::user_folder::Change {
  std::filesystem::path path;
  std::filesystem::path other;  // The new path, or a link's target.
};

struct FolderChanges {
  static Result<FolderChanges> Read(const GivenLog& log, const UserFolder& folder);

  // What a child said of a name. It counts only if the run has an output there, or below.
  struct OfChild {
    std::optional<abi::user_folder::Change> write;
    std::optional<mode_t> changed_mode;
    std::optional<mode_t> folder_mode;
    mode_t asked_folder_mode = ALLPERMS;
    bool has_changed_users = false;  // It wrote the user's file, whatever has the name now.
    bool is_disputed = false;        // Two wrote it in different ways, and the run does not say whose file it has.
  };

  std::vector<FolderChange> of_root;  // In order.
  std::map<std::filesystem::path, OfChild> of_children;
  std::optional<std::filesystem::path> written_and_moved;  // By tasks side by side. One such name, if there are any.
};

}  // namespace tine
