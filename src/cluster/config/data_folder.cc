#include "cluster/config/data_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "base/small_file.h"
#include "cluster/config/plan.h"
#include "net/deadline.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view kMarkPrefix = "cluster-";

std::optional<std::pair<ClusterId, NodeId>> ReadMark(std::string_view name) {
  if (!name.starts_with(kMarkPrefix)) return std::nullopt;
  name.remove_prefix(kMarkPrefix.size());
  const auto cluster = ParseClusterId(name.substr(0, name.find('-')));
  const auto node = ParseNodeId(name.substr(name.rfind('-') + 1));
  return cluster && node ? std::optional(std::pair(*cluster, *node)) : std::nullopt;
}

// Whether `folder` has this node's mark. An error if it has any other.
Result<bool> IsMarked(const fs::path& folder, const NodeConfig& config) {
  bool is_marked = false;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
    const auto mark = ReadMark(entry->path().filename().native());
    if (!mark) continue;
    const auto [cluster, node] = *mark;
    if (cluster != config.cluster.id) {
      return Fail(ErrorKind::kBadInput,
                  "{} belongs to another cluster ({}, where {} says {}); give {} its own data folder, or an empty one",
                  folder.native(), ToString(cluster), config.cluster_file.native(), ToString(config.cluster.id),
                  ToString(config.id));
    }
    if (node != config.id) {
      return Fail(ErrorKind::kBadInput, "{0} belongs to {1}; give it back to {1}, and give {2} its own or an empty one",
                  folder.native(), ToString(node), ToString(config.id));
    }
    is_marked = true;
  }
  if (error && error != std::errc::no_such_file_or_directory && error != std::errc::not_a_directory) {
    return Fail(ErrorKind::kUnavailable, "cannot list {}: {}", folder.native(), error.message());
  }
  return is_marked;
}

// Whether the node has used its data folder before. An error if anybody else has.
Result<bool> IsOwn(const NodeConfig& config) {
  const fs::path vault = config.data_dir / kVaultFolder;
  const bool is_marked = TRY(IsMarked(config.data_dir, config));
  if (TRY(IsMarked(vault, config)) || is_marked) return true;
  std::error_code ignored;
  if (!fs::exists(vault, ignored)) return false;
  return Fail(ErrorKind::kBadInput,
              "{} does not say which cluster it belongs to, so it is of an earlier format; give {} an empty data "
              "folder. {}",
              config.data_dir.native(), ToString(config.id), kIfOfEarlierFormat);
}

}  // namespace

bool HasMarkedVault(const fs::path& folder) {
  std::error_code error;
  for (fs::directory_iterator entry(folder / kVaultFolder, error); entry != end(entry); entry.increment(error)) {
    if (ReadMark(entry->path().filename().native())) return true;
  }
  return false;
}

// One wrong byte in `data_dir` can name a neighbour's folder, and two nodes in one folder ruin its vault in turn.
Result<Fd> LockDataFolder(const fs::path& folder) {
  TRY(MakePrivateFolder(folder));
  Fd lock = TRY(Fd::Open(folder, O_RDONLY | O_DIRECTORY));
  // The children of this node's last process may still be ending. A file system that has no locks is taken on trust.
  for (const Deadline give_up = After(5s); flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;) {
    if (Passed(give_up)) {
      return Fail(ErrorKind::kBadInput, "another node is using {}; check data_dir in node.toml", folder.native());
    }
    std::this_thread::sleep_for(20ms);
  }
  return lock;
}

std::string MarkOf(const NodeConfig& config) {
  return fmt::format("{}{}-{}", kMarkPrefix, ToString(config.cluster.id), ToString(config.id));
}

bool NeedsFounding(const ClusterConfig& cluster, NodeId node) { return IsSmall(cluster) && node == NodeId{0}; }

Result<> CheckDataFolder(const NodeConfig& config) {
  if (!TRY(IsOwn(config)) && NeedsFounding(config.cluster, config.id)) {
    return Fail(ErrorKind::kBadInput,
                "{0} is empty, so {1} cannot tell whether its cluster has grown since {2} was written; if so, copy the "
                "present file there; if not, say so once with `tine node --config FILE --found`",
                config.data_dir.native(), ToString(config.id), config.cluster_file.native());
  }
  return {};
}

Result<Fd> OpenDataFolder(const NodeConfig& config) {
  Fd lock = TRY(LockDataFolder(config.data_dir));
  TRY(CheckDataFolder(config));
  TRY(MakeSyncedFolder(config.data_dir / MarkOf(config)));
  return lock;
}

Result<> FoundDataFolder(const NodeConfig& config) {
  TRY(IsOwn(config));
  return MakeSyncedFolder(config.data_dir / MarkOf(config));
}

}  // namespace tine
