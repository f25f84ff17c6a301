#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "base/mutex.h"
#include "runs/run/task_log.h"

namespace tine {

// Serves the current folder to a program that was started directly, as abi/user_folder.h says. Links are followed. All
// else is left to another World.
class UserFolder final : public World {
 public:
  explicit UserFolder(std::shared_ptr<World> rest) : rest_(std::move(rest)) {}

  // For JobSpec::user_folder.
  static Result<std::vector<std::string>> Paths();

  Result<LogValue> Sample(const LogRequest& request) override;
  void Close() override { rest_->Close(); }

  // Once the files named `written` have been: removes the other names that the program removed, and makes its folders.
  Result<> FinishDelivery(const std::set<std::string_view>& written);

 private:
  const std::shared_ptr<World> rest_;
  Mutex mutex_;
  // By name, whether it is now a folder or is gone. A folder comes after what it holds.
  std::map<std::string, bool, std::greater<>> changes_ GUARDED_BY(mutex_);
};

}  // namespace tine
