// Which of the files in a user's folder are Tine's own, and so are no input of a job.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "tools/cli/receipt.h"
#include "tools/image/host_tree.h"

namespace tine {

// All paths are real and absolute, but those given to the constructor.
class OwnFiles {
 public:
  // `destinations` are where the job's files and reports go.
  explicit OwnFiles(const std::vector<std::filesystem::path>& destinations);

  // Ask of a folder before its entries.
  bool Has(const std::filesystem::path& path);
  // The same of each part of the path that a link leads to. Results that a user has linked to are wanted, unless they
  // are where the job's own go.
  bool HasOnWay(const std::filesystem::path& path);
  bool IsInDestination(const std::filesystem::path& path) const;

  // Takes from a tree the other signs of deliveries: the folders that had nothing else, and the times that they set.
  void RemoveTraces(HostTree& tree) const;

 private:
  // That reads the folder's receipt, if it has one.
  void Enter(const std::filesystem::path& folder);
  bool IsDelivered(const std::filesystem::path& file) const;

  std::filesystem::path home_;
  std::set<std::filesystem::path> destinations_;
  std::multimap<std::filesystem::path, Receipt::File> delivered_;
  std::set<std::filesystem::path> out_folders_;  // Each has a receipt, or is on the way from one to its files.
};

}  // namespace tine
