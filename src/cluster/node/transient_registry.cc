#include "cluster/node/transient_registry.h"

#include <spdlog/spdlog.h>

#include "cluster/etcd/roster.h"

namespace tine {
namespace {

constexpr std::size_t kMostHostBytes = 255;
constexpr int kMostClaims = 8;  // For one report. More fail only while this node's roster is far behind.
constexpr std::chrono::milliseconds kLongestDial{4000};

}  // namespace

void TransientRegistry::SetNeighbourhood(Neighbourhood neighbourhood) {
  const MutexLock lock(mutex_);
  neighbourhood_ = std::move(neighbourhood);
  digest_.reset();
  std::erase_if(dials_,
                [&](const auto& one) REQUIRES(mutex_) { return !neighbourhood_.transients.contains(one.first); });
}

etcd::Transients TransientRegistry::transients() const {
  const MutexLock lock(mutex_);
  return neighbourhood_.transients;
}

Result<ReportTransient::Reply> TransientRegistry::Serve(const User& user, ReportTransient report) {
  const std::optional<Pool> pool = Pool::Of(user);
  if (!pool || (report.id && !pool->Contains(*report.id)) || report.self.address.host.size() > kMostHostBytes) {
    return Fail(ErrorKind::kBadInput, "that is no node of this credential's pool; see `tine cluster add-pool`");
  }
  if (applied_.level() < kLevelOfCommands) {
    return Fail(ErrorKind::kBadInput, "the cluster's level has no transient nodes; use `tine cluster finish-upgrade`");
  }
  report.self = {report.self.address, report.self.slots, report.self.nonce, {user.name, {}, user.revocations}};
  if (report.purpose == ReportTransient::Purpose::kRegister) TRY(Register(*pool, report));
  if (report.purpose == ReportTransient::Purpose::kLeave && report.id) TRY(Deregister(*report.id, report.self));

  ReportTransient::Reply reply{report.id.value_or(NodeId{}), report.lease, applied_.LaterThan(report.generation)};
  const MutexLock lock(mutex_);
  if (neighbourhood_.live.empty()) return Fail(ErrorKind::kUnavailable, "the node has not joined the cluster");
  if (!digest_) digest_ = HashBytes(Encode(neighbourhood_));
  reply.digest = *digest_;
  if (reply.digest != report.digest) reply.neighbourhood = neighbourhood_;
  if (report.wants_dial && neighbourhood_.transients.contains(reply.id)) reply.dial_problem = DialBack(reply.id);
  return reply;
}

std::optional<std::string> TransientRegistry::DialBack(NodeId id) {
  const auto [found, is_new] = dials_.try_emplace(id, std::make_shared<Dial>());
  const std::shared_ptr<Dial> dial = found->second;
  if (is_new) {
    transport_.TestDial(id, After(transport_.timeout_scale()(kLongestDial)), [dial](const Result<>& dialled) {
      const MutexLock lock(dial->mutex);
      dial->problem = dialled ? "" : dialled.error().message;
    });
  }
  const MutexLock lock(dial->mutex);
  if (dial->problem) dials_.erase(found);
  return dial->problem;
}

Result<> TransientRegistry::Register(const Pool& pool, ReportTransient& report) {
  const etcd::Transients listed = transients();
  if (report.id) {
    const Result<> renewed = store_.RenewLease(report.lease);
    if (!renewed && renewed.error().kind != ErrorKind::kNotFound) return renewed;
    // One that the roster lacks is written again, in case etcd has damaged or lost it.
    if (renewed && listed.contains(*report.id) && listed.at(*report.id) == report.self) return {};
    if (!renewed) report.lease = TRY(store_.GrantLease(kLeasesOfTransient * applied_.config().lease));
    if (TRY(Claim(*report.id, report.self, report.lease))) return {};
    return Fail(ErrorKind::kAbort, "it was out of touch, and another node is now {}", ToString(*report.id));
  }
  // From a random place, so that nodes which start together seldom clash, and an id is seldom used again soon.
  std::vector<NodeId> free;
  for (std::uint64_t turn = 0; turn < pool.size && free.size() < kMostClaims; ++turn) {
    const NodeId id = pool.At(std::hash<Hash>()(HashValues("transient", report.self.nonce)) % pool.size + turn);
    if (!listed.contains(id) || listed.at(id) == report.self) free.push_back(id);
  }
  if (!free.empty()) report.lease = TRY(store_.GrantLease(kLeasesOfTransient * applied_.config().lease));
  for (const NodeId id : free) {
    if (!TRY(Claim(id, report.self, report.lease))) continue;
    spdlog::info("{} of the pool {} joins from {}", ToString(id), report.self.pool.name,
                 report.self.address.ToString());
    report.id = id;
    return {};
  }
  return Fail(ErrorKind::kUnavailable,
              "no id is free among the {} of the pool {}; a larger one needs `add-pool --size`", pool.size,
              report.self.pool.name);
}

Result<bool> TransientRegistry::Claim(NodeId id, const etcd::Transient& transient, etcd::LeaseId lease) {
  const etcd::Put put{etcd::TransientKey(id), etcd::EncodeTransient(transient), lease};
  etcd::Transaction claim{{{put.key, 0}}, {put}, {etcd::Get{put.key}}};
  while (true) {
    const etcd::Outcome outcome = TRY(store_.Commit(claim));
    if (outcome.succeeded) return true;
    const etcd::Entry found = outcome.entries.empty() ? etcd::Entry() : outcome.entries[0];
    if (found.modified != 0 && !found.damaged && found.value != put.value) return false;
    claim.conditions[0].modified = found.modified;
  }
}

Result<> TransientRegistry::Deregister(NodeId id, const etcd::Transient& transient) {
  const std::string key = etcd::TransientKey(id);
  const std::optional<etcd::Entry> found = TRY(store_.Read(key));
  if (!found || found->value != etcd::EncodeTransient(transient)) return {};
  TRY(store_.Commit({{{key, found->modified}}, {etcd::Delete{key}}}));
  spdlog::info("{} of the pool {} leaves", ToString(id), transient.pool.name);
  return {};
}

}  // namespace tine
