#include "cluster/etcd/client.h"

#include <algorithm>

#include "cluster/etcd/cross_check.h"
#include "cluster/etcd/gateway_json.h"
#include "cluster/etcd/prefix_watch.h"
#include "cluster/etcd/queued_request.h"
#include "cluster/etcd/renewal_poster.h"
#include "cluster/etcd/space.h"

namespace tine::etcd {
namespace {

// Its own, if it runs one.
std::size_t FirstMember(const std::vector<MemberAddress>& members, NodeId self) {
  const auto own = std::ranges::find(members, self, &MemberAddress::node);
  return own == members.end() ? std::to_underlying(self) : own - members.begin();
}

}  // namespace

Client::Client(const std::vector<MemberAddress>& members, const Credentials& credentials, std::chrono::seconds lease,
               std::size_t nodes, std::function<void(NodeId)> on_disagreement, const TimeoutScale& timeout_scale)
    : self_(std::get<NodeId>(credentials.identity())),
      renewal_patience_(std::chrono::milliseconds(lease) / 4),
      gateway_(std::make_unique<Gateway>(members, FirstMember(members, self_), credentials,
                                         GatewayOptions{nodes, lease, timeout_scale})),
      check_(std::make_unique<CrossCheck>(*gateway_, std::move(on_disagreement))),
      poster_(std::make_unique<RenewalPoster>(*gateway_)) {}

Client::Client(const SiteEtcd& site, NodeId self, std::chrono::seconds lease, std::size_t nodes,
               std::function<void(NodeId)> on_disagreement, const TimeoutScale& timeout_scale)
    : self_(self),
      // If it is slow, it may be so on every member. A renewal then gets as long as any other call.
      renewal_patience_(
          std::clamp(Gateway::kPatience, std::chrono::milliseconds(lease) / 4, std::chrono::milliseconds(lease) / 2)),
      gateway_(std::make_unique<Gateway>(
          site.Members(), std::to_underlying(self), site,
          GatewayOptions{nodes, lease, timeout_scale, site.prefix + "marks/" + ToString(self)})),
      check_(std::make_unique<CrossCheck>(*gateway_, std::move(on_disagreement))),
      poster_(std::make_unique<RenewalPoster>(*gateway_)) {}

void Client::SetMembers(const std::vector<MemberAddress>& members) {
  gateway_->SetMembers(members, FirstMember(members, self_));
}

Client::~Client() = default;

Result<Outcome> Client::Commit(const Transaction& transaction) {
  const Deadline::duration waited = QueuedRequest::TimeWaited();
  const Deadline arrival = QueuedRequest::Now() - waited;
  std::optional<Turnstile::Turn> turn;
  std::optional<QueuedRequest> queued;
  if (waited > Deadline::duration()) {
    turn.emplace(gateway_->turnstile());
    queued.emplace(arrival);
  }
  Outcome outcome = TRY(check_->Commit(transaction)).outcome;
  if (gateway_->is_sites()) TRY(gateway_->CheckProgress());
  return outcome;
}

Result<LeaseId> Client::GrantLease(std::chrono::seconds time_to_live) {
  const Json response = TRY(gateway_->Call("lease/grant", {{"TTL", time_to_live.count()}}, Gateway::Repeat::kAlways));
  return static_cast<LeaseId>(NumberField(response, "ID"));
}

Result<> Client::RenewLease(LeaseId lease) {
  // A node that can make no transaction must not seem alive, or its runs would wait for it.
  if (check_->lacks_second_member()) TRY(Read("any"));
  const Json response = TRY(gateway_->Call("lease/keepalive", {{"ID", std::to_underlying(lease)}},
                                           Gateway::Repeat::kAlways, {}, renewal_patience_));
  if (NumberField(Field(response, "result"), "TTL") == 0) return Fail(ErrorKind::kNotFound, "the lease has expired");
  poster_->CloseIfIdle();
  return {};
}

void Client::PostRenewal(LeaseId lease) {
  if (!check_->lacks_second_member()) poster_->Post(lease, renewal_patience_);
}

std::unique_ptr<Watch> Client::WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) {
  return std::make_unique<PrefixWatch>(*gateway_, *check_, std::move(prefix), std::move(handler));
}

std::uint64_t Client::CountBreaks() { return gateway_->CountBreaks(); }

Result<> Client::CheckRoom() {
  constexpr std::chrono::seconds kSpaceStands{1};
  if (gateway_->is_sites()) return {};
  const MutexLock lock(mutex_);
  if (Passed(space_stands_until_)) {
    Result<Gateway::Line> line = gateway_->Open({});
    const Result<Space> space = line ? ReadSpace(*line->connection) : std::unexpected(line.error());
    if (space) space_ = std::make_unique<Space>(*space);
    if (space || (line && line->connection->is_late())) gateway_->GiveBack(*std::move(line));
    space_stands_until_ = After(kSpaceStands);
  }
  return space_ ? space_->CheckRoom() : Result<>();
}

void Client::TryLast(const std::set<NodeId>& nodes) { gateway_->TryLast(nodes); }

void Client::Cancel() { gateway_->Cancel(); }

}  // namespace tine::etcd
