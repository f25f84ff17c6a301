#include "tools/cli/own_files.h"

#include <ranges>

#include "abi/user_folder.h"
#include "base/quoted.h"
#include "cluster/config/config.h"
#include "cluster/config/data_folder.h"
#include "tools/cli/console.h"
#include "tools/cli/user_file.h"
#include "tools/client/home.h"
#include "tools/client/local_file.h"
#include "tools/client/shared_home.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

// An empty file, in a folder of Tine's that has no other mark, such as that of tine-slurm's logs.
constexpr const char* kOwnFolderMarker = ".tine-folder";

fs::path Real(const fs::path& path) {
  std::error_code ignored;
  const fs::path real = fs::weakly_canonical(fs::absolute(path, ignored), ignored);
  return real.has_filename() ? real : real.parent_path();
}

// The mark of a cluster's, a node's or a user's folder is the cluster's configuration, with its checksum.
bool IsMarked(const fs::path& folder) {
  std::error_code ignored;
  if (fs::exists(folder / kOwnFolderMarker, ignored) || HasMarkedVault(folder)) return true;
  if (!fs::is_regular_file(folder / kClusterFile, ignored)) return false;
  if (ClusterConfig::Load(folder / kClusterFile)) return true;
  if (!fs::is_directory(folder / kCredentialsFolder, ignored)) return false;
  Console().Say(fmt::format("tine: warning: the tests will not find {}, which may have the keys of a damaged cluster",
                            Quoted(folder.native())));
  return true;
}

}  // namespace

OwnFiles::OwnFiles(const std::vector<fs::path>& destinations) {
  if (const fs::path home = UsualFolder().value_or(Home::DefaultFolder().value_or("")); !home.empty()) {
    home_ = Real(home);
  }
  for (const fs::path& path : destinations) {
    if (!path.empty()) destinations_.insert(Real(path));
  }
}

bool OwnFiles::Has(const fs::path& path) {
  if (path == home_) return true;
  if (std::error_code ignored; fs::is_directory(fs::symlink_status(path, ignored))) {
    if (IsMarked(path)) return true;
    Enter(path);
    return false;
  }
  if (destinations_.contains(path) || IsReceiptName(path.filename().native())) return true;
  return out_folders_.contains(path.parent_path()) && (IsDraftName(path.filename().native()) || IsDelivered(path));
}

bool OwnFiles::HasOnWay(const fs::path& path) {
  std::error_code ignored;
  return fs::is_directory(path, ignored) && !IsInDestination(path) ? path == home_ || IsMarked(path) : Has(path);
}

bool OwnFiles::IsInDestination(const fs::path& path) const {
  return std::ranges::any_of(destinations_, [&](const fs::path& destination) {
    return abi::user_folder::IsWithin(path.native(), destination.native());
  });
}

void OwnFiles::Enter(const fs::path& folder) {
  const Result<Receipt> receipt = Receipt::Read(folder);
  if (!receipt) return;  // Then its files are the user's.
  for (const Receipt::Delivery& delivery : receipt->deliveries) {
    if (delivery.inode != 0 && delivery.inode != InodeOf(folder)) continue;  // A copy is the user's.
    for (const Receipt::File& file : delivery.files) {
      fs::path above = delivered_.emplace(folder / file.name, file)->first;
      while (above != folder && out_folders_.insert(above = above.parent_path()).second) continue;
    }
  }
}

bool OwnFiles::IsDelivered(const fs::path& file) const {
  const auto [first, last] = delivered_.equal_range(file);
  struct stat status{};
  if (first == last || lstat(file.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return false;
  return std::ranges::any_of(std::ranges::subrange(first, last) | std::views::values, [&](const Receipt::File& listed) {
    if (std::cmp_not_equal(status.st_size, listed.contents.size)) return false;
    if (listed.time_ns != 0 && listed.time_ns == TimeOf(status)) return true;
    const Result<LocalFile> local = LocalFile::Open(file);
    return local && local->ref() == listed.contents;
  });
}

void OwnFiles::RemoveTraces(HostTree& tree) const {
  for (const fs::path& folder : out_folders_ | std::views::reverse) tree.DropIfEmpty(folder);
  for (const fs::path& destination : destinations_) {
    tree.DropIfEmpty(destination);
    tree.ForgetTimeOf(destination.parent_path());
  }
}

}  // namespace tine
