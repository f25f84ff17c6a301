#pragma once

#include <filesystem>
#include <thread>

#include "cluster/etcd/membership.h"
#include "runs/vault/vault.h"

namespace tine {

// Takes a node out of the cluster as soon as its vault fails, so that none of its copies counts and repair goes around
// it. Once the disk works again, it recovers the vault and has the node join as a new incarnation, which must prove
// every copy afresh. Whether a disk is hung or slow is for the node's peers to judge.
class DiskWatcher {
 public:
  // The loss of one of `other_folders` is a failure too. They are made again in a recovery.
  DiskWatcher(Vault& vault, std::vector<std::filesystem::path> other_folders, etcd::Membership& membership);

  std::uint64_t failures() const { return failures_; }

 private:
  void Run(const std::stop_token& stop);
  Result<> Check();
  Result<std::string> Recover(const std::stop_token& stop);

  Vault& vault_;
  const std::vector<std::filesystem::path> other_folders_;
  etcd::Membership& membership_;
  std::atomic<std::uint64_t> failures_ = 0;
  std::jthread thread_;
};

}  // namespace tine
