#pragma once

#include <functional>
#include <thread>

#include "cluster/node/log_folder.h"
#include "runs/vault/vault_scrub.h"

namespace tine {

// Reads all that this node keeps from the disk itself, over and over, at a bounded rate. What it finds is for the
// CopyMender if it is a chunk, and otherwise for the DiskWatcher.
class Scrubber {
 public:
  // `is_busy`: whether tasks want all of the node's processors just now.
  Scrubber(Vault& vault, SharedLogReplica& logs, std::uint64_t bytes_per_second, std::function<bool()> is_busy);

  // These three are since the process started.
  std::uint64_t bytes() const { return bytes_; }
  std::uint64_t passes() const { return passes_; }
  std::uint64_t errors() const { return errors_; }
  // Since the last full pass ended, in this process or an earlier one; or since the first began.
  std::chrono::milliseconds pass_age() const;

 private:
  void Run(const std::stop_token& stop);
  Result<> FinishPass(const std::stop_token& stop);
  Result<> ScrubLogs(const std::stop_token& stop);
  // Counts them, and waits until the rate allows more.
  Result<> Pace(std::uint64_t bytes, const std::stop_token& stop);

  Vault& vault_;
  SharedLogReplica& logs_;
  const std::uint64_t bytes_per_second_;
  const std::function<bool()> is_busy_;

  // These belong to `thread_`.
  VaultScrub scrub_;
  std::chrono::steady_clock::time_point paced_;
  std::chrono::steady_clock::time_point rested_;

  std::atomic<std::uint64_t> bytes_ = 0;
  std::atomic<std::uint64_t> passes_ = 0;
  std::atomic<std::uint64_t> errors_ = 0;
  std::atomic<std::chrono::milliseconds> last_pass_;
  std::jthread thread_;
};

}  // namespace tine
