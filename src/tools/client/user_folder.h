#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <list>
#include <set>

#include "abi/user_folder.h"
#include "base/fd.h"
#include "base/mutex.h"
#include "runs/run/task_log.h"

namespace tine {

// A file of the user's, as it is now. A link is not followed.
struct UserFileStatus {
  // An error that says nothing of whether the user can have the file is kAbort. Others are in the entry.
  static Result<UserFileStatus> Of(const std::filesystem::path& path);

  abi::user_folder::Entry entry{};
  std::uint32_t names = 0;  // Its hard links.
};

// Serves the current folder, and what its links lead to, to a program that was started directly, as abi/user_folder.h
// says. It changes nothing. All else is left to another World.
class UserFolder final : public World {
 public:
  UserFolder(std::shared_ptr<World> rest, mode_t umask) : rest_(std::move(rest)), umask_(umask) {}

  // For JobSpec::user_folder.
  static Result<std::vector<std::string>> Paths();

  Result<LogValue> Sample(const LogRequest& request) override;
  void Close() override { rest_->Close(); }

  mode_t umask() const { return umask_; }
  // This host's path for one of the program's. kAbort unless it is in the folder, or behind a link that was looked up.
  Result<std::filesystem::path> PathOf(std::string_view name) const;
  // Whether any attempt of any task has told of one.
  bool has_changes() const { return has_changes_; }
  // A line for each file outside the folder that a plain build would have found or made.
  std::set<std::string> out_of_reach() const;

 private:
  Result<Bytes> LookUp(std::string_view name);
  Result<Bytes> Read(std::string_view identity_and_name, const LogRequest& request);
  // The file of that identity, even if it has lost its name since a recent call. kAbort if it cannot be had.
  Result<std::shared_ptr<Fd>> Hold(std::uint64_t identity, const std::filesystem::path& path);
  void NoteOutOfReach(std::string_view question, std::string_view paths);

  const std::shared_ptr<World> rest_;
  const mode_t umask_;
  std::atomic<bool> has_changes_ = false;
  mutable Mutex mutex_;
  std::set<std::filesystem::path> linked_places_ GUARDED_BY(mutex_);
  std::list<std::pair<std::uint64_t, std::shared_ptr<Fd>>> held_ GUARDED_BY(mutex_);  // The last used is first.
  std::set<std::string> out_of_reach_ GUARDED_BY(mutex_);
};

}  // namespace tine
