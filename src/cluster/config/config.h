// The two configuration files. docs/operations.md describes them for people.
#pragma once

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/level.h"
#include "cluster/config/cluster_id.h"
#include "cluster/etcd/site_etcd.h"
#include "execute/tool/listed_tools.h"
#include "net/credentials.h"
#include "net/host_port.h"

namespace tine {

// The folder of a node and that of a client each hold these two.
inline constexpr const char* kClusterFile = "cluster.toml";
inline constexpr const char* kCredentialsFolder = "credentials";

inline constexpr const char* kAdministrator = "admin";  // The user whose credential is in the cluster's own folder.

inline constexpr const char* kEtcdFolder = "etcd";  // In the data folder of a node that runs a member.

// Ends the refusal of a cluster from before there were ids.
inline constexpr const char* kIfOfEarlierFormat =
    "If Tine 0.1.0 of commit 04c87ab made it, start it with that build, `tine export` the runs that you need, and "
    "`tine import` them into a new cluster";

enum class NodeState : std::uint8_t {
  kActive,
  kDraining,  // It gets nothing new, and its copies and its seat in etcd go elsewhere.
  kRemoved,   // For good. Its id is never used again, and no node speaks to it.
  kLast = kRemoved,
};

// For how long after its end a run is kept, and then for how long it waits in the bin. 0: for ever.
struct Retention {
  static constexpr std::chrono::seconds kLongest = std::chrono::days(36'500);
  // Expiry gains room: in etcd about 960 bytes for a small run, and on disk the run's three copies, which was not
  // measured. It is off because a wrong period deletes results. Turn it on, with `tine cluster retain`, before disks or
  // etcd fill. See journal/bin.md, and journal/bugs/S5-etcd-fills-for-good.md for the figure.
  std::chrono::seconds ok{};
  std::chrono::seconds not_ok{};
  std::chrono::seconds bin = std::chrono::days(7);
  // For the packed files of its tasks that passed, which are nearly all of a night's bytes. It is off because reading
  // one afterwards takes as long as its test did. Turn it on when the disks cannot hold the runs that are to be kept.
  // See journal/expiring-files.md.
  std::chrono::seconds files{};
  TINE_FIELDS(ok, not_ok, bin)
  TINE_ADDED_FIELDS(files)
  bool Valid() const {
    return std::min({ok, not_ok, bin, files}).count() >= 0 && std::max({ok, not_ok, bin, files}) <= kLongest;
  }
  bool operator==(const Retention&) const = default;
};

// The times that a command gives.
struct RetentionChange {
  std::optional<std::chrono::seconds> ok;
  std::optional<std::chrono::seconds> not_ok;
  std::optional<std::chrono::seconds> bin;
  std::optional<std::chrono::seconds> files;
  TINE_FIELDS(ok, not_ok, bin)
  TINE_ADDED_FIELDS(files)
  bool empty() const { return !ok && !not_ok && !bin && !files; }
};

// Keeps each kind of run for as long as either does.
Retention Longer(const Retention& a, const Retention& b);

// kBadInput unless there are none, or one sound name for each of so many nodes.
Result<> CheckRacks(std::span<const std::string> racks, std::size_t nodes);

// cluster.toml: the same for every node and client. Once it has been changed on a running cluster, etcd has the latest.
struct ClusterConfig {
  ClusterId id{};
  std::vector<HostPort> nodes;            // By id. Nodes with equal `host`s are taken to fail together.
  std::vector<etcd::MemberAddress> etcd;  // Empty if there is a `site_etcd`.
  std::chrono::seconds lease{5};          // How long a silent node counts as live.
  std::map<NodeId, NodeState> inactive;
  Retention retention;
  // It rises with each change: by 1 for one that is made with knowledge of all before it, and by kForcedStep for any
  // other. See MergeHistories.
  std::uint64_t generation = 0;
  static constexpr std::uint64_t kForcedStep = 1'000'000'000;
  // Each folder goes by its own file for this, and it is never sent: it must be possible to change it when etcd has
  // moved.
  std::optional<etcd::SiteEtcd> site_etcd;
  Level level = kFirstLevel;
  std::map<NodeId, std::string> racks;  // The nodes of one rack may fail together. A node that has none shares none.
  ListedTools tools;
  Revocations revocations;
  std::map<std::string, std::uint64_t> quota_bytes;  // By user. One who has none may store any amount.
  TINE_FIELDS(id, nodes, etcd, lease, inactive, retention, generation)
  TINE_ADDED_FIELDS(level, racks, tools, revocations, quota_bytes)
  bool Valid() const;
  bool operator==(const ClusterConfig&) const = default;

  static Result<ClusterConfig> Load(const std::filesystem::path& file);
  std::string ToToml() const;
  // Becomes `later`, but keeps its `site_etcd`.
  void Adopt(ClusterConfig later);
  // What every folder must agree on: all but the `site_etcd`.
  ClusterConfig Shared() const;
  // kBadInput unless this release can work at its level.
  Result<> CheckLevel() const;
  // What nodes must have in common to work together.
  std::string Greeting() const;

  // Which member of etcd the node runs, if any.
  std::optional<std::size_t> EtcdPosition(NodeId node) const;
  // Whether it is one of the few nodes that keep the roster of live nodes.
  bool PublishesRoster(NodeId node) const;
  const HostPort& address(NodeId node) const { return nodes[std::to_underlying(node)]; }
  NodeState state(NodeId node) const { return inactive.contains(node) ? inactive.at(node) : NodeState::kActive; }
  std::string rack(NodeId node) const { return racks.contains(node) ? racks.at(node) : ""; }
  bool ShareRack(NodeId a, NodeId b) const { return a == b || (racks.contains(a) && rack(a) == rack(b)); }
  std::vector<NodeId> NodesIn(NodeState state) const;
  // Those that are draining, and those that were removed by force and whose seats have yet to be moved.
  std::vector<NodeId> Leaving() const;
  // All but those that have been removed.
  std::vector<NodeId> AllNodes() const;
  // kBadInput unless it is one of those.
  Result<> CheckHas(NodeId node) const;
};

// node.toml, as given to `tine node --config`. Paths in the file are relative to its folder; once loaded, absolute.
struct NodeConfig {
  NodeId id{};
  HostPort listen;
  std::filesystem::path data_dir;  // All that the node stores.
  std::filesystem::path credentials;
  unsigned slots = 0;              // If the file does not say: one for each processor, if the memory allows.
  std::uint64_t memory_bytes = 0;  // If the file does not say: half of the host's, or of the control group's.
  std::uint64_t scrub_bytes_per_second = 16 << 20;
  ClusterConfig cluster;               // Or, if that is later, the one that the node last saved in `data_dir`.
  std::filesystem::path cluster_file;  // The one that node.toml names.

  static Result<NodeConfig> Load(const std::filesystem::path& file);
};

inline constexpr unsigned kMaxSlots = 4096;

// What may be chosen for a node.
struct NodeResources {
  std::optional<unsigned> slots;
  std::optional<std::uint64_t> memory_bytes;

  bool any() const { return slots || memory_bytes; }
  // With what is missing filled in, for one of `nodes` nodes on this host. Fails if the memory is too little.
  Result<NodeResources> OnThisHost(unsigned nodes = 1) const;
};

// Where a node listens that others reach at `address`.
HostPort ListenAddress(const HostPort& address);

Result<> WriteNodeFile(const std::filesystem::path& file, NodeId id, const HostPort& listen,
                       const std::filesystem::path& data_dir, const NodeResources& resources);
// Changes what `resources` gives, and keeps the rest.
Result<> UpdateNodeFile(const std::filesystem::path& file, const NodeResources& resources);

// Reads that alone.
Result<std::filesystem::path> DataDirIn(const std::filesystem::path& node_file);

// What `--cluster DIR` names.
struct ClientConfig {
  ClusterConfig cluster;
  Credentials credentials;

  static Result<ClientConfig> Load(const std::filesystem::path& folder);
};

}  // namespace tine
