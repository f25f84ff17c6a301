#include "cluster/node/transient_link.h"

#include <spdlog/spdlog.h>

namespace tine {
namespace {

constexpr unsigned kRefusalsToBelieve = 3;

}  // namespace

TransientLink::TransientLink(ClusterConfig cluster, etcd::Transient self, Call call)
    : call_(std::move(call)),
      report_{.self = std::move(self), .generation = cluster.generation},
      news_{.cluster = std::move(cluster)} {}

Result<bool> TransientLink::Report(ReportTransient::Purpose purpose) {
  const MutexLock lock(mutex_);
  report_.purpose = purpose;
  ReportTransient::Reply reply = TRY(AskLocked(report_));
  if (!report_.id) report_.wants_dial = true;  // It listens by its next report.
  if (reply.dial_problem) OnDialled(*reply.dial_problem);
  report_.id = news_.id = reply.id;
  report_.lease = reply.lease;
  report_.digest = reply.digest;
  if (reply.neighbourhood) news_.neighbourhood = *std::move(reply.neighbourhood);
  if (reply.config) {
    news_.cluster.Adopt(*std::move(reply.config));
    report_.generation = news_.cluster.generation;
  }
  return reply.neighbourhood || reply.config;
}

// It goes on asking until a dial succeeds.
void TransientLink::OnDialled(const std::string& problem) {
  report_.wants_dial = !problem.empty();
  if (std::exchange(news_.cannot_be_dialled, report_.wants_dial) == report_.wants_dial) return;
  if (problem.empty()) return spdlog::info("the cluster can now dial this node");
  spdlog::warn("the cluster cannot dial this node at {} ({}), so it may get no task; check --address and the firewall",
               report_.self.address.ToString(), problem);
}

TransientLink::News TransientLink::news() const {
  const MutexLock lock(mutex_);
  return news_;
}

// In an order of its own, so that the load is spread. Those that are not live come last, in case that is old news.
NodeId TransientLink::ChooseNode() {
  if (node_) return *node_;
  if (untried_.empty()) untried_ = Rank(PlacementKey(report_.self.nonce), news_.cluster.AllNodes());
  std::ranges::stable_partition(untried_,
                                [&live = news_.neighbourhood.live](NodeId one) { return !live.contains(one); });
  node_ = untried_.back();
  untried_.pop_back();
  return *node_;
}

Error TransientLink::MoveOn(Error error) {
  node_.reset();
  if (error.kind == ErrorKind::kBadInput && ++refusals_ < kRefusalsToBelieve) error.kind = ErrorKind::kUnavailable;
  return error;
}

}  // namespace tine
