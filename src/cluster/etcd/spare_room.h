// etcd ends when a write finds the disk full, and again at each start. Runs fill the disks of all members alike, and
// only etcd can purge them. So a member holds room that no vault can take: beyond the end of its database, for that to
// grow into, and in a *ballast*, for its other files.
#pragma once

#include <filesystem>

namespace tine::etcd {

struct SpareRoom {
  std::filesystem::path database;
  std::filesystem::path ballast;
  std::filesystem::path log_folder;
  // etcd allocates its next log file ahead, but deletes it on SIGTERM. This second name keeps the room.
  std::filesystem::path next_log;

  // As far as the disk has plenty. What is freed on a full one is for the vault's own deletions.
  void Keep() const;
  // For an etcd that has just ended: gives up some of the ballast, if the disk is full.
  void GiveWay() const;
  // For an etcd that is about to start, and will allocate that file again.
  void ReleaseNextLog() const;
  // All of it, unless etcd is running.
  void Release() const;
};

}  // namespace tine::etcd
