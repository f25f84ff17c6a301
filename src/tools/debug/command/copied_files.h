#pragma once

#include "base/scratch_folder.h"
#include "tools/debug/command/attached_process.h"

namespace tine {

// Files of a command's that gdb needs, in a private folder that it takes for the root. That folder holds only folders
// and regular files, so no path of the command's leads out of it.
class CopiedFiles {
 public:
  static Result<CopiedFiles> Make();

  const std::filesystem::path& root() const { return folder_.path(); }

  // Copies the command's file `from`, so that gdb finds it by the absolute path `name`. False if there is none, if it
  // is empty, or if that name cannot be had. It is an error if the host's disk refuses, or all come to over 16 GiB.
  Result<bool> Copy(const AttachedProcess& process, const std::string& from, const std::string& name);

 private:
  explicit CopiedFiles(ScratchFolder folder) : folder_(std::move(folder)) {}
  // Makes each folder on the way, since gdb opens the name as it is.
  std::optional<std::filesystem::path> MakeWayTo(const std::string& name) const;

  ScratchFolder folder_;
  std::uint64_t copied_bytes_ = 0;
};

}  // namespace tine
