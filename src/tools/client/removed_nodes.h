// A node that has been removed is never heard again, since it may have led another history of the cluster. Yet its
// disk may have the last copy of a run. So that is read like a backup.
#pragma once

#include <filesystem>

#include "base/fd.h"
#include "tools/client/expired_files.h"
#include "tools/client/run_service.h"

namespace tine {

struct RemovedNodes {
  std::vector<std::filesystem::path> data_folders;
  std::string cluster_folder;  // Its nodes give the parts of a run that those folders lack. It may be empty.

  // `path` itself if it is a node's data folder, or else those in it. There may be none.
  static RemovedNodes At(const std::filesystem::path& path, std::string cluster_folder);

  // No node starts on them while these are open. kBadInput if one is running.
  Result<std::vector<Fd>> Lock() const;

  // The same disks, by way of copies of their indexes. To open an index changes it, and a disk may be read-only.
  Result<RemovedNodes> WithIndexesIn(const std::filesystem::path& scratch) const;

  struct Wanted {
    RunId run{};
    bool mends = false;  // The cluster has this very result, but has lost a part of it.
  };
  struct Survey {
    std::vector<Wanted> wanted;
    std::size_t removed_count = 0;
  };
  // The runs of which they have results, but for those that the cluster can read now or has removed, under their
  // own ids or those that an earlier import into `target` gave them.
  Result<Survey> ListWanted(const RunService& target) const;
  // It only reads.
  std::unique_ptr<RunService> OpenService(OpenRemaker open_remaker) const;
};

}  // namespace tine
