#pragma once

#include <optional>

#include "tools/client/home.h"
#include "tools/client/run_service.h"

namespace tine {

// All that passes between the process that hosts a standalone run and any other: a small file, which the host keeps
// locked. The kernel drops the lock however the host ends, so nobody relies on a process id.
class HostFile {
 public:
  // There is room for one request and one reply. So each asker repeats its request until the reply is its own.
  struct LogsRequest {
    std::uint64_t nonce = 0;
    std::uint32_t test = 0;
    TINE_FIELDS(nonce, test)
    bool operator==(const LogsRequest&) const = default;
  };
  struct LogsReply {
    LogsRequest request;
    std::optional<TestLogs> logs;
    std::string error;
    TINE_FIELDS(request, logs, error)
  };

  // For the host. A process that it forks shares the lock.
  static Result<HostFile> Create(const Home& home, RunId run);
  // For the others. Nothing, if the run has no host.
  static Result<std::optional<HostFile>> Find(const Home& home, RunId run);
  // When its host last showed that it lived, by the wall clock. Nothing, once the file has been cleared away.
  static std::optional<std::chrono::milliseconds> LastSignOfLife(const Home& home, RunId run);

  int descriptor() const { return file_.get(); }

  // The host's side.
  bool cancel_requested() const;
  void ShowLife() const;  // As SetProgress also does.
  void SetProgress(const RunProgress& progress) const;
  void SetChildren(const Activity& activity) const;  // Only its `children` and `unsaved`.
  LogsRequest logs_request() const;
  void SetLogsReply(LogsReply reply) const;
  void Remove() &&;

  // The others' side.
  bool host_is_alive() const;
  Result<> RequestCancel() const;
  RunProgress progress() const;
  Activity children() const;
  Result<> RequestLogs(const LogsRequest& request) const;
  LogsReply logs_reply() const;

 private:
  HostFile(std::filesystem::path path, Fd file) : path_(std::move(path)), file_(std::move(file)) {}

  std::filesystem::path path_;
  Fd file_;
};

}  // namespace tine
