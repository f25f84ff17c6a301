#include "cluster/node/testing/simulated_process.h"

#include <spdlog/spdlog.h>

#include "base/small_file.h"

namespace tine::simulation {

SimulatedProcess::SimulatedProcess(SimulatedEtcd& etcd, NodeConfig config, std::optional<NodeId> site_etcd,
                                   Wire::Directory directory)
    : etcd_(etcd),
      config_(std::move(config)),
      site_etcd_(site_etcd),
      wire_(etcd.threads(), config_.id, std::move(directory)),
      connection_(etcd, config_.id, wire_.timeout_scale(),
                  [this](NodeId member) {
                    if (!site_etcd_) wire_.Send(member, Channel::kEtcd, {});
                  }),
      membership_(store_, {config_.id, cluster().lease, PublishesRoster(cluster())}) {}

Result<> SimulatedProcess::Open(schedule::testing::SimulatedNode& scheduler) {
  Connect(cluster());
  wire_.Listen(Channel::kEtcd, [this](NodeId from, const Bytes& message) {
    const std::shared_ptr<etcd::Member> member = member_;
    if (member) message.empty() ? member->AuditSoon() : member->OnMessage(from, message);
  });
  membership_.OnConfig(std::bind_front(&SimulatedProcess::OnConfig, this));
  TRY(TakeSeat(cluster()));
  const auto start_engine = [&](const Engine::Options& /*options*/, RunServices& services, Transport* /*transport*/) {
    auto engine = std::make_unique<ModelEngine>(etcd_.threads(), scheduler, services);
    engine_ = engine.get();
    return engine;
  };
  const auto recover = [this](bool needs_log) -> Result<NodeId> {
    if (const std::shared_ptr<etcd::Member> member = member_) return member->Recover(needs_log);
    return Fail(ErrorKind::kUnavailable, "it runs no member of etcd");
  };
  const auto describe = [this]() -> Result<etcd::Candidate> {
    if (const std::shared_ptr<etcd::Member> member = member_) return member->Describe();
    return Fail(ErrorKind::kUnavailable, "it runs no member of etcd");
  };
  const auto avoid = [this](etcd::Unfit unfit) { unfit_ = std::move(unfit); };
  const auto count_breaks = [this] { return etcd_.starts(); };
  const auto count_lost_quorums = [this] { return member_ ? member_->lost_quorums() : 0; };
  const auto allegiance = [this] { return member_ ? member_->allegiance() : etcd::Allegiance(); };
  const auto other_votes = [this] {
    const std::shared_ptr<etcd::Member> member = member_;
    return member ? member->OtherVotes() : etcd::Votes();
  };
  roles_ = TRY(Roles::Start(config_, {wire_,
                                      store_,
                                      membership_,
                                      start_engine,
                                      {},
                                      avoid,
                                      recover,
                                      describe,
                                      count_breaks,
                                      site_etcd_.has_value(),
                                      count_lost_quorums,
                                      allegiance,
                                      other_votes}));
  return {};
}

void SimulatedProcess::Start() {
  if (member_) member_->Start();
  membership_.Start();
  if (!site_etcd_) etcd_.threads().Start(config_.id, [this] { HandOverWhileUnfit(); });
}

// As AvoidUnfitMembers does.
void SimulatedProcess::HandOverWhileUnfit() {
  for (std::size_t round = 0;; etcd_.threads().Sleep(std::chrono::seconds(1))) {
    const std::vector<etcd::MemberAddress> next = etcd::Successors(config_.id, heard_.etcd, unfit_);
    if (!next.empty()) etcd_.HandOver(config_.id, next[round++ % next.size()].node);
  }
}

bool SimulatedProcess::ready() const {
  const std::optional<etcd::Registration> registration = membership_.registration();
  const etcd::LiveNodes live = membership_.live();
  return registration && live.contains(config_.id) && live.at(config_.id) == registration->incarnation &&
         votes_if_seated() && roles_->is_introduced();
}

void SimulatedProcess::OnConfig(std::string_view value) {
  const std::optional<ClusterConfig> next = ConfigTable::Follow(store_, config_.id, heard_, value);
  if (!next) return;
  heard_ = *next;
  Connect(heard_);
  membership_.SetPublishing(PublishesRoster(heard_));
  adopter_.Post(std::bind_front(&SimulatedProcess::Adopt, this, heard_));
}

void SimulatedProcess::Adopt(const ClusterConfig& next) {
  if (next.generation < heard_.generation) return;
  std::ignore = WriteSyncedFile(config_.data_dir / kClusterFile, next.ToToml());
  const std::optional<std::size_t> position = next.EtcdPosition(config_.id);
  if (member_ && position == cluster().EtcdPosition(config_.id)) {
    member_->Reseat(next.etcd, next.generation);
    member_->SetLeaving(next.Leaving());
  } else {
    if (member_) std::exchange(member_, nullptr)->Stop();
    if (const Result<> seated = TakeSeat(next); !seated) spdlog::error("{}", seated.error().message);
    if (member_) member_->Start();
  }
  spdlog::info("the cluster's configuration is at generation {}", next.generation);
  config_.cluster = next;
}

bool SimulatedProcess::PublishesRoster(ClusterConfig cluster) const {
  if (site_etcd_) cluster.etcd.clear();
  return cluster.PublishesRoster(config_.id);
}

void SimulatedProcess::Connect(const ClusterConfig& cluster) {
  std::vector<NodeId> hosts;
  for (const etcd::MemberAddress& member : cluster.etcd) hosts.push_back(member.node);
  connection_.SetMembers(site_etcd_ ? std::vector{*site_etcd_} : hosts);
}

Result<> SimulatedProcess::TakeSeat(const ClusterConfig& cluster) {
  if (site_etcd_) return {};
  const std::filesystem::path folder = config_.data_dir / kEtcdFolder;
  if (const std::optional<std::size_t> position = cluster.EtcdPosition(config_.id)) {
    member_ = TRY(etcd::Member::Open({cluster.etcd, *position, "", folder, {}, cluster.generation}, wire_));
    member_->SetLeaving(cluster.Leaving());
  } else if (cluster.generation > 0) {
    std::filesystem::remove_all(folder);
    etcd_.DropLog(config_.id);
  }
  return {};
}

}  // namespace tine::simulation
