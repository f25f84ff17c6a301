#include "cluster/config/node_network.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/memory/budget.h"
#include "base/small_file.h"
#include "base/threads.h"
#include "cluster/config/config_table.h"
#include "cluster/config/data_folder.h"
#include "cluster/etcd/client.h"
#include "cluster/etcd/member.h"
#include "cluster/etcd/sealed_store.h"
#include "cluster/etcd/unfit_members.h"

namespace tine {
namespace {

// Encryption is what a bulk thread spends its time on, so a node with more slots has more to feed.
// One thread moves about 500 MB a second, in and out together. While it is the limit, tasks leave their cores idle.
unsigned BulkThreads(unsigned slots) { return std::clamp(slots / 2, 2U, 4U); }

// A node whose data folder is emptied or goes back starts from this file. If that were from before the cluster grew,
// the first nodes would have a quorum of etcd among themselves; and if from when runs were kept for less long, they
// would expire.
Result<> UpdateClusterFile(const NodeConfig& config, const ClusterConfig& later) {
  ClusterConfig given = TRY(ClusterConfig::Load(config.cluster_file));
  if (given.id != later.id) return Fail(ErrorKind::kBadInput, "it is now another cluster's");
  const bool is_as_good = given.nodes == later.nodes && given.racks == later.racks && given.etcd == later.etcd &&
                          given.retention == later.retention && given.level == later.level &&
                          given.tools == later.tools && given.revocations == later.revocations;
  if (given.generation >= later.generation || is_as_good) return {};
  given.Adopt(later);
  // Under a name of its own, since the administrator or another node may be writing the same file.
  const std::string draft = fmt::format("{}.{}", config.cluster_file.native(), ToString(config.id));
  TRY(WriteSyncedFile(draft, given.ToToml()));
  if (rename(draft.c_str(), config.cluster_file.c_str()) != 0) return FailWithErrno("cannot rename " + draft);
  return SyncFolder(config.cluster_file.parent_path());
}

void KeepClusterFileCurrent(const NodeConfig& config, const ClusterConfig& later) {
  if (const Result<> updated = UpdateClusterFile(config, later); !updated) {
    spdlog::warn("cannot update {}: {}; copy it from the cluster's folder", config.cluster_file.native(),
                 updated.error().message);
  }
}

std::set<NodeId> Removed(const ClusterConfig& cluster) {
  const std::vector<NodeId> nodes = cluster.NodesIn(NodeState::kRemoved);
  return {nodes.begin(), nodes.end()};
}

}  // namespace

TransportOptions TransportOptionsFor(const NodeConfig& config, const std::atomic<Level>& level) {
  TransportOptions options{config.listen, config.cluster.nodes, BulkThreads(config.slots)};
  options.greeting = config.cluster.Greeting();
  options.levels = [&level] { return LevelRange{level, OwnLevels().newest}; };
  options.max_queued_bytes_per_connection = std::min(options.max_queued_bytes_per_connection, config.memory_bytes / 8);
  options.max_queued_bytes = std::min(options.max_queued_bytes, config.memory_bytes / 4);
  options.max_handshakes = std::min(options.max_handshakes, config.memory_bytes / 8 / (256 << 10));
  // A request is copied several times on its way.
  options.max_request_bytes_at_once = std::min(options.max_request_bytes_at_once, config.memory_bytes / 16);
  return options;
}

void ApplyToTransport(const ClusterConfig& cluster, TlsTransport& transport) {
  transport.SetNodes(cluster.nodes, Removed(cluster));
  transport.SetRevocations(cluster.revocations);
}

NodeNetwork::NodeNetwork(NodeConfig config, Credentials credentials)
    : credentials_(std::move(credentials)),
      level_(config.cluster.level),
      config_(std::move(config)),
      heard_(config_.cluster) {}

NodeNetwork::~NodeNetwork() {
  if (membership_) Stop();
}

Result<std::unique_ptr<NodeNetwork>> NodeNetwork::Open(const NodeConfig& config) {
  const Credentials credentials = TRY(Credentials::Load(config.credentials));
  if (credentials.identity() != Identity(config.id)) {
    return Fail(ErrorKind::kBadInput, "the credential in {0} is not {1}'s; copy it from the cluster's nodes/{1}",
                config.credentials.string(), ToString(config.id));
  }
  const ClusterConfig& cluster = config.cluster;
  std::unique_ptr<NodeNetwork> network(new NodeNetwork(config, credentials));
  TRY(cluster.CheckLevel());
  network->transport_ = TRY(TlsTransport::Open(TransportOptionsFor(config, network->level_), credentials));
  network->data_lock_ = TRY(OpenDataFolder(config));
  network->cluster_file_is_fixed_ = access(config.cluster_file.parent_path().c_str(), W_OK) != 0;
  KeepClusterFileCurrent(config, cluster);
  network->revoked_ = TRY(RevocationList::Create(credentials, Removed(cluster)));
  network->Connect(cluster);
  network->transport_->Listen(Channel::kEtcd, [self = network.get()](NodeId from, const Bytes& message) {
    const std::shared_ptr<etcd::Member> member = self->member();
    if (member && !IsTransient(from)) message.empty() ? member->AuditSoon() : member->OnMessage(from, message);
  });
  network->membership_ = std::make_unique<etcd::Membership>(
      *network->store_, etcd::MembershipOptions{config.id, cluster.lease, cluster.PublishesRoster(config.id)});
  network->membership_->OnConfig(std::bind_front(&NodeNetwork::OnConfig, network.get()));
  network->membership_->OnTransients(std::bind_front(&NodeNetwork::OnTransients, network.get()));
  ApplyToTransport(cluster, *network->transport_);
  TRY(network->TakeSeat(cluster));
  return network;
}

void NodeNetwork::Connect(const ClusterConfig& cluster) {
  if (const std::optional<etcd::SiteEtcd>& site = cluster.site_etcd) {
    const auto complain = [urls = site->Urls()](NodeId member) {
      spdlog::error("etcd's member at {} and another contradict each other; have the damaged one replaced",
                    urls.at(std::to_underlying(member)));
    };
    client_ = std::make_unique<etcd::Client>(*site, config_.id, cluster.lease, cluster.nodes.size(), complain,
                                             transport_->timeout_scale());
  } else {
    const auto ask_for_audit = [this](NodeId member) {
      spdlog::warn("the member of etcd on {} and another contradict each other", ToString(member));
      transport_->Send(member, Channel::kEtcd, {});  // That is what an empty message means.
    };
    client_ = std::make_unique<etcd::Client>(cluster.etcd, credentials_, cluster.lease, cluster.nodes.size(),
                                             ask_for_audit, transport_->timeout_scale());
  }
  store_ = std::make_unique<etcd::SealedStore>(*client_, cluster.site_etcd ? cluster.site_etcd->prefix : "");
}

void NodeNetwork::OnConfig(std::string_view value) {
  std::optional<ClusterConfig> later = ConfigTable::Follow(*store_, config_.id, heard_, value);
  if (!later) return;
  heard_.Adopt(*std::move(later));
  latest_generation_ = heard_.generation;
  level_ = heard_.level;
  ApplyToTransport(heard_, *transport_);
  OnTransients({});
  if (const Result<> listed = revoked_->Extend(Removed(heard_)); !listed) spdlog::error("{}", listed.error().message);
  if (!heard_.site_etcd) client_->SetMembers(heard_.etcd);
  membership_->SetPublishing(heard_.PublishesRoster(config_.id));
  adopter_.Post(std::bind_front(&NodeNetwork::Adopt, this, heard_));
}

void NodeNetwork::OnTransients(const etcd::Transients& registered) {
  transport_->SetTransients(transients_.Update(registered, heard_.revocations));
}

void NodeNetwork::Adopt(const ClusterConfig& cluster) {
  // Or a node whose disk had hung would take seats that it has lost since, get a vote, and leave etcd short again.
  if (cluster.generation < latest_generation_) return;
  const Result<> applied = Apply(cluster);
  if (applied) spdlog::info("the cluster's configuration is at generation {}", cluster.generation);
  if (!applied) spdlog::error("cannot run a member of etcd: {}", applied.error().message);
  const std::lock_guard lock(mutex_);
  config_.cluster = cluster;
  trouble_ = applied ? "" : applied.error().message;
}

Result<> NodeNetwork::Apply(const ClusterConfig& cluster) {
  KeepClusterFileCurrent(config_, cluster);
  const Result<> saved = WriteSyncedFile(config_.data_dir / kClusterFile, cluster.ToToml());
  if (!saved) spdlog::warn("cannot save the cluster's configuration: {}", saved.error().message);
  const std::optional<std::size_t> position = cluster.EtcdPosition(config_.id);
  if (member_ && position == config_.cluster.EtcdPosition(config_.id)) {
    member_->Reseat(cluster.etcd, cluster.generation);
    member_->SetLeaving(cluster.Leaving());
    return {};
  }
  if (member_) {
    member_->Stop();
    const std::lock_guard lock(mutex_);
    member_.reset();
  }
  TRY(TakeSeat(cluster));
  if (member_) member_->Start();
  return {};
}

// If it has one. If it has lost one, the log of that member must never be run again.
Result<> NodeNetwork::TakeSeat(const ClusterConfig& cluster) {
  const std::filesystem::path folder = config_.data_dir / kEtcdFolder;
  const std::optional<std::size_t> position = cluster.EtcdPosition(config_.id);
  if (!position) {
    std::error_code ignored;
    if (cluster.generation > 0) std::filesystem::remove_all(folder, ignored);
    return {};
  }
  auto member = TRY(etcd::Member::Open({cluster.etcd, *position, config_.listen.host, folder, credentials_,
                                        cluster.generation, revoked_->descriptor(), transport_->timeout_scale()},
                                       *transport_));
  member->SetLeaving(cluster.Leaving());
  const std::lock_guard lock(mutex_);
  member_ = std::move(member);
  return {};
}

std::shared_ptr<etcd::Member> NodeNetwork::member() const {
  const std::lock_guard lock(mutex_);
  return member_;
}

std::uint64_t NodeNetwork::CountEtcdBreaks() { return client_->CountBreaks(); }

std::uint64_t NodeNetwork::CountLostQuorums() const {
  const std::shared_ptr<etcd::Member> own = member();
  return own ? own->lost_quorums() : 0;
}

etcd::Allegiance NodeNetwork::AllegianceOfMember() const {
  const std::shared_ptr<etcd::Member> own = member();
  return own ? own->allegiance() : etcd::Allegiance();
}

etcd::Votes NodeNetwork::VotesOfOtherMembers() const {
  const std::shared_ptr<etcd::Member> own = member();
  return own ? own->OtherVotes() : etcd::Votes();
}

bool NodeNetwork::HasQuorumIfSeated() const {
  const std::shared_ptr<etcd::Member> own = member();
  return !own || own->voting();
}

Result<> NodeNetwork::CheckRoomInEtcd() { return client_->CheckRoom(); }

Result<NodeId> NodeNetwork::RecoverEtcd(bool needs_log) {
  if (const std::shared_ptr<etcd::Member> own = member()) return own->Recover(needs_log);
  return Fail(ErrorKind::kUnavailable, "{} runs no member of etcd", ToString(transport_->self()));
}

Result<etcd::Candidate> NodeNetwork::DescribeMember() const {
  if (const std::shared_ptr<etcd::Member> own = member()) return own->Describe();
  return Fail(ErrorKind::kUnavailable, "{} runs no member of etcd", ToString(transport_->self()));
}

bool NodeNetwork::removed() const {
  // If it was away at the time, etcd no longer tells it.
  if (transport_ && transport_->is_banned()) return true;
  const std::lock_guard lock(mutex_);
  return config_.cluster.state(config_.id) == NodeState::kRemoved;
}

Result<> NodeNetwork::CheckLevel() const {
  const std::lock_guard lock(mutex_);
  return config_.cluster.CheckLevel();
}

etcd::KeyValueStore& NodeNetwork::store() { return *store_; }

void NodeNetwork::Avoid(etcd::Unfit unfit) {
  if (std::exchange(unfit_, std::move(unfit)) == unfit_) return;
  avoider_ = StartThread(
      std::bind_front(etcd::AvoidUnfitMembers, std::ref(*client_), config_.id, heard_.etcd, unfit_, credentials_));
}

void NodeNetwork::Start() {
  transport_->Start();
  if (member_) member_->Start();
  membership_->Start();
}

void NodeNetwork::Stop() {
  client_->Cancel();
  membership_->Stop();
  adopter_.Stop();
  avoider_ = {};
  if (member_) member_->Stop();
  transport_->Stop();
}

NodeStatus NodeNetwork::Status() const {
  const std::optional<etcd::Registration> registration = membership_->registration();
  const std::lock_guard lock(mutex_);
  NodeStatus status{.generation = config_.cluster.generation,
                    .memory_bytes = config_.memory_bytes,
                    .peak_memory_bytes = PeakMemoryBytes(),
                    .trouble = member_ ? member_->trouble() : trouble_,
                    .cluster_file_is_fixed = cluster_file_is_fixed_,
                    .release = std::string(OwnRelease()),
                    .levels = OwnLevels()};
  if (member_) {
    etcd::Member::Wait wait = member_->wait();
    status.waiting = std::move(wait.reason);
    status.needs_recover = wait.needs_recover;
    status.vacant_seats = member_->vacant_seats();
  }
  for (const auto& [node, incarnation] : membership_->live()) {
    status.newest_incarnation = std::max(status.newest_incarnation, std::to_underlying(incarnation));
    if (node == transport_->self() && registration && incarnation == registration->incarnation) {
      status.ready = membership_->is_renewed() && (member_ ? member_->voting() : trouble_.empty());
    }
  }
  return status;
}

}  // namespace tine
