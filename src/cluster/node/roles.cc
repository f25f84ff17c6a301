#include "cluster/node/roles.h"

#include <spdlog/spdlog.h>

#include "base/small_file.h"
#include "cluster/config/data_folder.h"
#include "cluster/config/plan.h"
#include "cluster/node/view_of.h"

namespace tine {
namespace {

constexpr const char* kTombstoneFolder = "tombstones";
constexpr const char* kEraFile = "era";
constexpr const char* kHomeFile = "etcd-home";
constexpr const char* kSettingsFile = "settings";
constexpr const char* kProgramFolder = "programs";
constexpr const char* kHistoryFolder = "history";
constexpr std::chrono::seconds kTimeToOrder{
    20};  // Enough for `recover` to ask four more members, of which each is slow.

// The marks are first, so that a data folder or a vault which has vanished is never made again without its own.
std::vector<std::filesystem::path> FoldersBesideVault(const NodeConfig& config) {
  return {config.data_dir / MarkOf(config), config.data_dir / kVaultFolder / MarkOf(config),
          config.data_dir / kLogFolder, config.data_dir / kProgramFolder, config.data_dir / kSpillFolder};
}

Result<std::unique_ptr<Vault>> OpenVault(const std::filesystem::path& folder) {
  std::string salvaged;
  std::unique_ptr<Vault> vault = TRY(Vault::OpenWatched(folder, salvaged));
  if (!salvaged.empty())
    spdlog::error("the vault is damaged, so started a fresh one, and {}; check the disk", salvaged);
  return vault;
}

// A first era's census is as good as any other for a node that it has yet to hear. Where there are witnesses, no job
// has begun without this node, and it is a new era that spares them the proof.
etcd::EraStore::MayJoin MayJoinFirstEra(const NodeConfig& config, const Roles::Surroundings& surroundings) {
  if (surroundings.etcd_is_sites || !WitnessesOf(config.cluster).empty()) return {};
  return [&bare = surroundings.store, self = config.id](etcd::Era era) { return CensusTable::Awaits(bare, era, self); };
}

// The members of etcd that the nodes of more others say they are cut off from than from the best fit one. Those cannot
// vote while any of them leads, and a census may be waiting for their votes (Census::NeedsVoteOf). A node that is dead
// or hangs says nothing.
std::set<NodeId> MembersOutOfReach(const ClusterConfig& cluster, const etcd::LiveNodes& live,
                                   const etcd::HealthReports& reports, const health::Verdicts& verdicts) {
  if (cluster.etcd.size() <= kCopies) return {};
  std::map<NodeId, std::set<NodeId>> cut_off_from;
  const auto is_member = [&](NodeId node) { return live.contains(node) && cluster.EtcdPosition(node); };
  for (const auto& [reporter, report] : health::DecodeReports(reports)) {
    for (const health::Complaint& complaint : report.complaints) {
      if (complaint.resource == health::Resource::kLink && complaint.standing == health::Standing::kFailed &&
          is_member(reporter) && is_member(complaint.node) && live.at(complaint.node) == complaint.incarnation) {
        cut_off_from[complaint.node].insert(reporter);
      }
    }
  }
  std::size_t fewest = SIZE_MAX;
  for (const etcd::MemberAddress& seat : cluster.etcd) {
    const bool is_sound = !verdicts.contains(seat.node) || verdicts.at(seat.node).standing == health::Standing::kOk;
    if (is_member(seat.node) && is_sound && !cluster.inactive.contains(seat.node)) {
      fewest = std::min(fewest, cut_off_from[seat.node].size());
    }
  }
  std::set<NodeId> members;
  for (const auto& [member, others] : cut_off_from) {
    if (others.size() > fewest) members.insert(member);
  }
  return members;
}

TaskServices::Records RecordsOf(const Catalog& catalog, ConfigTable& configs) {
  return {[&catalog](const Hash& hash) { return catalog.vault.Get({hash}); },
          [&catalog](RunId run) { return catalog.FindHolders(run); }, [&configs] { return configs.Read(); }};
}

}  // namespace

Result<std::unique_ptr<Roles>> Roles::Start(const NodeConfig& config, const Surroundings& surroundings) {
  for (const std::filesystem::path& folder : FoldersBesideVault(config)) TRY(MakeSyncedFolder(folder));
  std::unique_ptr<Vault> vault = TRY(OpenVault(config.data_dir / kVaultFolder));
  if (IsSmall(config.cluster)) vault->DistrustLog();
  std::unique_ptr<Roles> roles(new Roles(config, surroundings, std::move(vault)));
  surroundings.membership.OnChange(std::bind_front(&Roles::OnMembership, roles.get()));
  surroundings.membership.OnConfig(std::bind_front(&Roles::OnConfig, roles.get()));
  surroundings.membership.OnConfig([&relay = roles->config_relay_](std::string_view /*value*/) { relay.NoteHeard(); });
  surroundings.membership.OnHealthReports(std::bind_front(&Roles::OnHealthReports, roles.get()));
  surroundings.membership.OnTransients(std::bind_front(&Roles::OnTransients, roles.get()));
  roles->health_.Start({std::bind_front(&Peers::SetSilent, &roles->peers_),
                        std::bind_front(&Engine::ScaleTimeouts, roles->engine_.get())});
  return roles;
}

Roles::Roles(const NodeConfig& config, const Surroundings& surroundings, std::unique_ptr<Vault> vault)
    : bare_store_(surroundings.store),
      on_unfit_(surroundings.on_unfit),
      recover_member_(surroundings.recover),
      describe_member_(surroundings.describe_member),
      etcd_is_sites_(surroundings.etcd_is_sites),
      cluster_(config.cluster),
      vault_(std::move(vault)),
      holdings_(config.id, *vault_),
      tombstones_(config.data_dir / kTombstoneFolder, config.data_dir / kVaultFolder),
      logs_(config.data_dir / kLogFolder),
      breaks_(surroundings.count_etcd_breaks, surroundings.count_lost_quorums, etcd_is_sites_, config.id,
              config.cluster),
      eras_(
          surroundings.store, config.data_dir / kEraFile, [this] { proved_.OnProved(proved_.stretch()); },
          MayJoinFirstEra(config, surroundings)),
      proved_(eras_, std::bind_front(&EtcdBreaks::Count, &breaks_), [this] { return ConfirmConfig(); }),
      census_(eras_, etcd_is_sites_ ? std::optional(config.cluster.site_etcd.value_or(etcd::SiteEtcd())) : std::nullopt,
              config.data_dir / kHomeFile),
      table_(proved_),
      weights_(proved_),
      configs_(surroundings.store, config.cluster),
      settings_(eras_, proved_, configs_, config.data_dir / kSettingsFile),
      health_({config.data_dir, config.cluster.lease, surroundings.disk_usage}, surroundings.transport,
              &surroundings.store, &surroundings.membership),
      peers_(surroundings.transport, health_, ViewOf(config.cluster, {}),
             std::bind_front(&PeerService::Handle, &peer_service_)),
      config_relay_(peers_, surroundings.membership, config.cluster),
      transient_registry_(surroundings.store, config_relay_, surroundings.transport),
      pack_saver_(peers_, config.slots, config.data_dir / kSpillFolder),
      task_services_(peers_, pack_saver_, RecordsOf(catalog_, configs_), cluster_),
      engine_(surroundings.start_engine(
          {config.id, config.slots, config.memory_bytes, config.data_dir / kSpillFolder,
           config.data_dir / kCheckpointFolder, config.data_dir / kProgramFolder, config.data_dir / kHistoryFolder},
          task_services_, &surroundings.transport)),
      leads_(catalog_, *engine_, config.slots),
      census_taker_(catalog_, eras_, proved_, config_relay_, surroundings.allegiance),
      witness_(catalog_, surroundings.store, eras_, proved_, config_relay_, etcd_is_sites_),
      reseater_(catalog_, proved_, configs_, config_relay_, etcd_is_sites_ ? nullptr : surroundings.other_votes),
      disk_watcher_(*vault_, FoldersBesideVault(config), surroundings.membership),
      scrubber_(*vault_, logs_, config.scrub_bytes_per_second,
                [this, slots = config.slots] { return engine_->workload().busy_slots >= slots; }),
      gauge_{catalog_, *engine_, leads_, repairer_, disk_watcher_, scrubber_, mender_, config.memory_bytes},
      peer_service_(catalog_, logs_, leads_, collector_, repairer_, gauge_, config_relay_, witness_,
                    surroundings.membership, eras_, pack_saver_, digester_),
      user_service_(catalog_, weights_, configs_, config_relay_, tombstone_mover_, transient_registry_,
                    std::bind_front(&Roles::Recover, this), std::bind_front(&Roles::DescribeMember, this),
                    std::bind_front(&CensusTaker::AwaitAdmission, &census_taker_)) {}

Roles::~Roles() {
  health_.Stop();
  peers_.Cancel();
  holdings_.proofs().Cancel();
  pack_saver_.Stop();
}

// Which breaks matter depends on the configuration, which may have changed while this node was out of touch.
Result<> Roles::ConfirmConfig() {
  const std::uint64_t breaks = breaks_.CountOfConnections();
  if (etcd_is_sites_ || config_confirmed_at_ == breaks) return {};
  TRY(CheckIsLatest(bare_store_, config_relay_.config()));
  config_confirmed_at_ = breaks;
  return {};
}

Result<etcd::Candidate> Roles::DescribeMember() {
  if (!describe_member_) return Fail(ErrorKind::kUnavailable, "{} runs no member of etcd", ToString(peers_.self()));
  orders_expire_at_ = After(kTimeToOrder);
  return describe_member_();
}

// A member starts over only if etcd has no quorum, and the witness can be overruled only if it has one.
Result<NodeId> Roles::Recover(bool needs_log) {
  // The command looks at the members first. An order without that has been lying unread, and is for another outage.
  if (recover_member_ && !Passed(orders_expire_at_)) {
    const Result<NodeId> started_over = recover_member_(needs_log);
    if (started_over || proved_.Check()) return started_over;
  }
  TRY(witness_.Overrule());
  return peers_.self();
}

void Roles::OnConfig(std::string_view value) {
  std::optional<ClusterConfig> cluster = ConfigTable::Parse(value);
  if (!cluster || cluster->id != cluster_.id || cluster->generation <= cluster_.generation) return;
  cluster_ = *std::move(cluster);
  breaks_.SetConfig(cluster_);
  bin_.SetRetention(cluster_.retention);
  task_services_.SetListedTools(cluster_);
  config_relay_.SetConfig(cluster_);
  WeighHealth();
  ApplyView();
}

void Roles::OnMembership(const etcd::LiveNodes& live) {
  const std::shared_ptr<const ClusterView> view = peers_.view();
  health_.SetPlaces(view->hosts, view->racks);
  registered_ = health_.WithHeldNodes(live);
  WeighHealth();
  ApplyView();
}

// Nothing is kept on them, so only the engine needs to know.
void Roles::OnTransients(const etcd::Transients& transients) {
  transients_ = transients;
  peers_.SetView(CurrentView());
  TellWorkers();
}

ClusterView Roles::CurrentView() {
  std::erase_if(transients_, [&](const auto& one) { return IsRevoked(one.second.pool, cluster_.revocations); });
  return ViewOf(cluster_, registered_, verdicts_, transients_);
}

void Roles::TellWorkers() {
  const std::shared_ptr<const ClusterView> view = peers_.view();
  engine_->SetPeers(view->ComputingNodes(), distrusted_);
  transient_registry_.SetNeighbourhood(
      {view->live, {view->slow.begin(), view->slow.end()}, {distrusted_.begin(), distrusted_.end()}, transients_});
}

void Roles::OnHealthReports(const etcd::HealthReports& reports) {
  reports_ = reports;
  if (WeighHealth()) ApplyView();
}

bool Roles::WeighHealth() {
  const ClusterView all = ViewOf(cluster_, registered_);
  const std::size_t active = std::ranges::count_if(all.LiveNodes(), [&](NodeId node) { return all.IsWilling(node); });
  const health::Verdicts verdicts =
      health_.Update(all.live, reports_, active - std::min(active, kCopies), all.inactive);
  const auto standing = [](const auto& entry) { return std::pair(entry.first, entry.second.standing); };
  const std::set<NodeId> before =
      std::exchange(out_of_reach_, MembersOutOfReach(cluster_, all.live, reports_, verdicts));
  if (!out_of_reach_.contains(peers_.self())) out_of_reach_.clear();
  return !std::ranges::equal(std::exchange(verdicts_, verdicts), verdicts, {}, standing, standing) ||
         before != out_of_reach_;
}

void Roles::ApplyView() {
  const NodeId self = peers_.self();
  const std::shared_ptr<const ClusterView> before = peers_.view();
  const ClusterView view = CurrentView();
  peers_.SetView(view);
  // One that loses its lease as well has no verdict any more, but may go on saying that it is running its tasks.
  std::erase_if(failed_, [&](NodeId node) { return registered_.contains(node); });
  for (const auto& [node, verdict] : verdicts_) {
    if (verdict.standing == health::Standing::kFailed) failed_.insert(node);
  }
  etcd::Unfit unfit{.sick = failed_, .leaving = view.inactive};
  unfit.sick.insert(view.slow.begin(), view.slow.end());
  const auto can_lead_all = [&](const etcd::MemberAddress& seat) {
    return view.IsWilling(seat.node) && !unfit.sick.contains(seat.node) && !out_of_reach_.contains(seat.node);
  };
  if (std::ranges::any_of(cluster_.etcd, can_lead_all)) unfit.sick.insert(out_of_reach_.begin(), out_of_reach_.end());
  if (on_unfit_) on_unfit_(std::move(unfit));
  engine_->SetRacks(view.racks.empty() ? view.hosts : view.racks);
  engine_->SetDraining(view.inactive.contains(self) || failed_.contains(self));
  // One that was never judged, because it lost its lease first, may have tasks that wait for a disk which hangs. But if
  // this node has lost its own too, then the trouble was probably etcd's.
  for (const auto& [node, incarnation] : before->live) lapsed_.insert(node);
  std::erase_if(lapsed_, [&](NodeId node) { return registered_.contains(node); });
  if (!view.live.contains(self) || !before->IsLive({self, view.live.at(self)})) lapsed_.clear();
  distrusted_ = lapsed_;
  distrusted_.insert(failed_.begin(), failed_.end());
  // Likewise one that left before this process started, which may inherit its tasks.
  for (const auto& [node, incarnation] : registered_) ever_registered_.insert(node);
  for (const NodeId node : cluster_.AllNodes()) {
    if (!registered_.empty() && !ever_registered_.contains(node)) distrusted_.insert(node);
  }
  TellWorkers();
  indexer_.OnViewChanged();
  steward_.OnViewChanged();
  repairer_.OnViewChanged();
  tombstone_mover_.OnViewChanged();
  if (!view.live.contains(self) || before->IsLive({self, view.live.at(self)})) return;
  census_taker_.CheckSoon();
  collector_.ReviewAll();
}

}  // namespace tine
