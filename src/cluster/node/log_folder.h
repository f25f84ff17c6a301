#pragma once

#include <filesystem>
#include <mutex>

#include "cluster/catalog/log_replica.h"

namespace tine {

inline constexpr const char* kLogFolder = "input-logs";  // In a data folder.

// A LogDisk with one file for each log.
class LogFolder : public LogDisk {
 public:
  // The folder exists.
  explicit LogFolder(std::filesystem::path folder) : folder_(std::move(folder)) {}

  Result<> Write(const LogName& name, std::uint64_t offset, ByteView bytes) override;
  Result<Bytes> Read(const LogName& name, std::uint64_t offset, std::size_t size) override;
  void Remove(const LogName& name) override;
  std::vector<LogName> List() override;

 private:
  const std::filesystem::path folder_;
};

// A node's LogReplica, for one thread at a time.
class SharedLogReplica {
 public:
  explicit SharedLogReplica(std::filesystem::path folder) : folder_(std::move(folder)) {}

  auto With(auto use) {
    const std::lock_guard lock(mutex_);
    return use(replica_);
  }

 private:
  std::mutex mutex_;
  LogFolder folder_;
  LogReplica replica_{folder_};
};

}  // namespace tine
