#include "cluster/config/cluster_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/small_file.h"
#include "base/worker_pool.h"
#include "cluster/config/toml_file.h"
#include "net/authority.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNextTransientFile = "next-transient-id";

// No id is given out twice, or a key of a pool that has been revoked would pass for a node of another.
Result<std::uint32_t> TakeTransientIds(const fs::path& file, std::uint32_t count) {
  const Result<std::string> text = ReadSmallFile(file);
  const bool is_first = !text && text.error().kind == ErrorKind::kNotFound;
  const std::optional<NodeId> first = is_first ? NodeId{kFirstTransientId} : ParseNodeId(TRY(text));
  if (!first || !IsTransient(*first) || std::to_underlying(*first) > UINT32_MAX - count) {
    return Fail(ErrorKind::kBadInput, "{} is damaged; restore it from your copy of that folder", file.native());
  }
  TRY(WriteSyncedFile(file, ToString(NodeId{std::to_underlying(*first) + count})));
  return std::to_underlying(*first);
}

struct NewNode {
  NodeId id;
  HostPort address;
  NodeResources resources;
  fs::path data_root;
};

Result<> WriteNode(const ClusterFolder& folder, const Authority& authority, const NewNode& node,
                   const std::string& cluster_toml) {
  const fs::path data_dir = node.data_root.empty() ? "data" : node.data_root / ToString(node.id);
  TRY(authority.IssueToNode(node.id, node.address.host, folder.node_folder(node.id) / kCredentialsFolder));
  TRY(WriteNodeFile(folder.node_file(node.id), node.id, ListenAddress(node.address), data_dir, node.resources));
  return WriteSmallFile(folder.node_folder(node.id) / kClusterFile, cluster_toml);
}

// As it was given for the newest node that has a folder here.
fs::path LatestDataRoot(const ClusterFolder& folder) {
  const std::vector<NodeId> nodes = folder.ListNodes();
  if (nodes.empty()) return {};
  const NodeId newest = std::ranges::max(nodes);
  const Result<TomlFile> file = TomlFile::Parse(folder.node_file(newest));
  const fs::path data_dir = file ? file->Text(file->root(), "data_dir").value_or("") : "";
  return data_dir.filename() == ToString(newest) ? data_dir.parent_path() : fs::path();
}

// Many at once, so that their syncs share the disk's flushes.
Result<> ForEachPath(const std::vector<fs::path>& paths, const std::function<Result<>(const fs::path&)>& work) {
  constexpr std::size_t kThreads = 32;
  std::vector<Result<>> results(paths.size());
  ForEachInParallel(paths.size(), kThreads, [&](std::size_t i) { results[i] = work(paths[i]); });
  for (const Result<>& result : results) TRY(result);
  return {};
}

}  // namespace

ClusterFolder::ClusterFolder(const fs::path& path) {
  std::error_code ignored;
  path_ = fs::absolute(path, ignored);
}

bool ClusterFolder::has_cluster() const { return access((path_ / kClusterFile).c_str(), F_OK) == 0; }

std::vector<NodeId> ClusterFolder::ListNodes() const {
  std::vector<NodeId> nodes;
  std::error_code error;
  for (fs::directory_iterator entry(path_ / "nodes", error); entry != end(entry); entry.increment(error)) {
    if (const std::optional<NodeId> node = ParseNodeId(entry->path().filename().native())) nodes.push_back(*node);
  }
  return nodes;
}

Result<> ClusterFolder::Create(const ClusterConfig& cluster, const NodeResources& resources,
                               const fs::path& data_root) const {
  if (has_cluster()) return Fail(ErrorKind::kBadInput, "{} already holds a cluster; name a new folder", path_.string());
  // Its data would be stranded under a new identity, and its credentials lost. One that was never started may go.
  for (const NodeId node : ListNodes()) {
    const Result<fs::path> data_dir = DataDirIn(node_file(node));
    if (!data_dir || access(data_dir->c_str(), F_OK) != 0) continue;
    return Fail(ErrorKind::kBadInput,
                "{} holds a cluster that has lost its {}; copy that from {}, or name a new folder", path_.string(),
                kClusterFile, node_folder(node).string());
  }
  TRY(MakeSyncedFolder(path_));
  const Authority authority = TRY(Authority::Create(authority_folder()));
  std::vector written = {authority_folder(), path_ / kCredentialsFolder};
  const std::string cluster_toml = cluster.ToToml();
  for (const NodeId node : cluster.AllNodes()) {
    TRY(WriteNode(*this, authority, {node, cluster.address(node), resources, data_root}, cluster_toml));
    written.push_back(node_folder(node));
  }
  TRY(authority.IssueToUser({kAdministrator}, path_ / kCredentialsFolder));
  TRY(ForEachPath(written, SyncTree));
  return WriteSyncedFile(path_ / kClusterFile, cluster_toml);  // Last, for it marks the folder as whole.
}

Result<> ClusterFolder::AddNode(const ClusterConfig& cluster, NodeId node, const NodeResources& resources,
                                const fs::path& data_root) const {
  const fs::path root = data_root.empty() ? LatestDataRoot(*this) : data_root;
  TRY(WriteNode(*this, TRY(Authority::Load(authority_folder())), {node, cluster.address(node), resources, root},
                cluster.ToToml()));
  return SyncTree(node_folder(node));
}

// Not on the folder itself, whose lock is held for as long as local nodes take to start.
Result<Fd> ClusterFolder::TryLockConfig() const {
  Fd lock = TRY(Fd::Open(path_ / kCredentialsFolder, O_RDONLY | O_DIRECTORY));
  TRY(MakePrivateFolder(path_ / kCredentialsFolder));  // Or any account could hold the lock.
  // A file system that has no locks is taken on trust.
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return lock;
  return Fail(ErrorKind::kUnavailable, "another command is changing the files in {}", path_.string());
}

Result<> ClusterFolder::Update(const ClusterConfig& cluster) const {
  const std::string cluster_toml = cluster.ToToml();
  std::vector<fs::path> files;
  for (const char* kind : {"nodes", "users"}) {
    std::error_code error;
    for (fs::directory_iterator entry(path_ / kind, error); entry != end(entry); entry.increment(error)) {
      const fs::path file = entry->path() / kClusterFile;
      if (access(file.c_str(), F_OK) == 0) files.push_back(file);
    }
  }
  TRY(ForEachPath(files, [&](const fs::path& file) { return WriteSyncedFile(file, cluster_toml); }));
  return WriteSyncedFile(path_ / kClusterFile, cluster_toml);
}

Result<> ClusterFolder::AddPool(const std::string& name, std::uint32_t size) const {
  TRY(Authority::CheckUserName(name));
  if (const std::optional<User> earlier = FindUser(name); name == kAdministrator || (earlier && !Pool::Of(*earlier))) {
    return Fail(ErrorKind::kBadInput, "{} is a user; give the pool another name", name);
  }
  const Fd lock = TRY(TryLockConfig());
  const ClusterConfig cluster = TRY(ClientConfig::Load(path_)).cluster;
  const Authority authority = TRY(Authority::Load(authority_folder()));
  const Pool pool{TRY(TakeTransientIds(authority_folder() / kNextTransientFile, size)), size};
  const fs::path credentials = user_folder(name) / kCredentialsFolder;
  TRY(authority.IssueToPool({name, {}, cluster.revocations.contains(name) ? cluster.revocations.at(name) : 0}, pool,
                            credentials));
  std::error_code error;
  for (fs::directory_iterator entry(credentials, error); entry != end(entry); entry.increment(error)) {
    const std::optional<NodeId> node = ParseNodeId(entry->path().stem().native());
    if (node && !pool.Contains(*node)) unlink(entry->path().c_str());
  }
  TRY(WriteSmallFile(user_folder(name) / kClusterFile, cluster.ToToml()));
  return SyncTree(user_folder(name));
}

Result<> ClusterFolder::AddUser(const std::string& user, const Groups& groups) const {
  if (const std::optional<User> earlier = FindUser(user); earlier && Pool::Of(*earlier)) {
    return Fail(ErrorKind::kBadInput, "{} is a pool of transient nodes; give the user another name", user);
  }
  const ClusterConfig cluster = TRY(ClientConfig::Load(path_)).cluster;
  const User certified{user, groups, cluster.revocations.contains(user) ? cluster.revocations.at(user) : 0};
  TRY(TRY(Authority::Load(authority_folder())).IssueToUser(certified, user_folder(user) / kCredentialsFolder));
  TRY(WriteSmallFile(user_folder(user) / kClusterFile, cluster.ToToml()));
  return SyncTree(user_folder(user));
}

std::optional<User> ClusterFolder::FindUser(const std::string& user) const {
  const Result<Credentials> credentials = Credentials::Load(user_folder(user) / kCredentialsFolder);
  return credentials ? std::optional(credentials->user()) : std::nullopt;
}

}  // namespace tine
