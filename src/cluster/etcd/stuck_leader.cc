#include "cluster/etcd/stuck_leader.h"

#include "cluster/etcd/gateway.h"
#include "cluster/etcd/gateway_json.h"
#include "cluster/etcd/pause.h"

namespace tine::etcd {
namespace {

constexpr std::chrono::seconds kInterval{1};

struct Committed {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  bool operator==(const Committed&) const = default;
};

// Any member will do for all of this. The same fault can block ours, whose gateway is a connection to itself.
class LeaderWatch {
 public:
  LeaderWatch(const MemberOptions& options, const std::stop_token& stop)
      : self_(options.own().node),
        any_(options.members, options.self, options.credentials, {.timeout_scale = options.timeout_scale}),
        stop_(stop) {}

  // Nothing unless our member leads.
  std::optional<Committed> CommittedIfLeading() {
    std::vector<NodeId> others = own_id_ == 0 ? any_.members() : std::vector<NodeId>();
    std::erase(others, self_);
    const auto status = any_.Ask("maintenance/status", Json::object(), Gateway::Repeat::kAlways, stop_, others);
    if (!status) return std::nullopt;
    if (status->member == self_) own_id_ = NumberField(Field(status->response, "header"), "member_id");
    if (own_id_ == 0 || NumberField(status->response, "leader") != own_id_) return std::nullopt;
    return Committed{NumberField(status->response, "raftTerm"), NumberField(status->response, "raftIndex")};
  }
  // A deletion goes through the log even if there is no such key.
  bool Writes() { return Performs(Delete{"quorum"}, Gateway::Repeat::kNever); }
  // That needs only heartbeats.
  bool Reads() { return Performs(Get{"quorum"}, Gateway::Repeat::kAlways); }

 private:
  bool Performs(Operation operation, Gateway::Repeat repeat) {
    return any_.Call("kv/txn", ToJson({.then = {std::move(operation)}}), repeat, stop_).has_value();
  }

  const NodeId self_;
  Gateway any_;
  const std::stop_token& stop_;
  std::uint64_t own_id_ = 0;
};

}  // namespace

bool AwaitStuckLeader(const MemberOptions& options, std::chrono::milliseconds patience, const std::stop_token& stop) {
  LeaderWatch watch(options, stop);
  std::optional<Committed> last;
  for (Deadline give_up = Deadline::max(); PauseUntil(After(kInterval), stop);) {
    const std::optional<Committed> now = watch.CommittedIfLeading();
    if (std::exchange(last, now) != now || !now) {
      give_up = Deadline::max();
      continue;
    }
    // It may only be idle.
    give_up = std::min(give_up, After(options.timeout_scale(patience)));
    if (watch.Writes() || !Passed(give_up)) continue;
    if (watch.Reads() && watch.CommittedIfLeading() == now) return true;
  }
  return false;
}

}  // namespace tine::etcd
