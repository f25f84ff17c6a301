#pragma once

#include <chrono>

#include "base/scratch_folder.h"
#include "tools/debug/command/attached_process.h"

namespace tine {

// Files of a command's that gdb needs, in a private folder that it takes for the root. That folder holds only folders,
// regular files and links to regular files, so no path of the command's leads through it to another folder.
class CopiedFiles {
 public:
  // The copies date from when the run was submitted, so gdb warns of a source of this host's that has changed since.
  static Result<CopiedFiles> Make(std::chrono::milliseconds submit_time);

  const std::filesystem::path& root() const { return folder_.path(); }

  // Copies the command's file `from`, so that gdb finds it by the absolute path `name`. False if there is none, if it
  // is empty, or if that name cannot be had. It is an error if the host's disk refuses, or all come to over 16 GiB.
  Result<bool> Copy(const AttachedProcess& process, const std::string& from, const std::string& name);
  // For a source that the command lacks: lets gdb find this host's file of that name. False if there is none.
  bool LinkToHost(const std::string& name) const;

 private:
  CopiedFiles(ScratchFolder folder, std::time_t date) : folder_(std::move(folder)), date_(date) {}
  // Makes each folder on the way, since gdb opens the name as it is.
  std::optional<std::filesystem::path> MakeWayTo(const std::string& name) const;

  ScratchFolder folder_;
  std::time_t date_;
  std::uint64_t copied_bytes_ = 0;
};

}  // namespace tine
