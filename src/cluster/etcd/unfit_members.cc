#include "cluster/etcd/unfit_members.h"

#include <spdlog/spdlog.h>

#include "cluster/etcd/client.h"
#include "cluster/etcd/gateway.h"
#include "cluster/etcd/gateway_json.h"
#include "cluster/etcd/pause.h"

namespace tine::etcd {
namespace {

constexpr std::chrono::seconds kInterval{1};
// The client comes back to an unfit member when others fail it, and may have good reason to.
constexpr std::size_t kIntervalsPerReordering = 4;

Result<Json> StatusOf(Gateway& member, const std::stop_token& stop) {
  return member.Call("maintenance/status", Json::object(), Gateway::Repeat::kNever, stop);
}

std::string IdIn(const Json& status) { return TextField(Field(status, "header"), "member_id"); }

Result<> HandOverIfLeading(Gateway& own, const MemberAddress& successor, const Credentials& credentials,
                           const std::stop_token& stop) {
  const Json status = TRY(StatusOf(own, stop));
  if (TextField(status, "leader") != IdIn(status)) return {};
  Gateway next({successor}, 0, credentials);
  const Json request = {{"targetID", IdIn(TRY(StatusOf(next, stop)))}};
  TRY(own.Call("maintenance/transfer-leadership", request, Gateway::Repeat::kNever, stop));
  spdlog::info("{} leads etcd in place of this node, which is not healthy or is leaving", ToString(successor.node));
  return {};
}

}  // namespace

std::vector<MemberAddress> Successors(NodeId self, std::vector<MemberAddress> members, const Unfit& unfit) {
  const bool is_sick = unfit.sick.contains(self);
  if (!is_sick && !unfit.leaving.contains(self)) return {};
  const auto stays = [&](const MemberAddress& member) { return !unfit.leaving.contains(member.node); };
  std::erase_if(members,
                [&](const auto& member) { return unfit.sick.contains(member.node) || !(is_sick || stays(member)); });
  std::ranges::partition(members, stays);
  return members;
}

void AvoidUnfitMembers(Client& client, NodeId self, const std::vector<MemberAddress>& members, const Unfit& unfit,
                       const Credentials& credentials, const std::stop_token& stop) {
  std::set<NodeId> avoided = unfit.sick;
  avoided.insert(unfit.leaving.begin(), unfit.leaving.end());
  if (std::ranges::none_of(members, [&](const auto& member) { return avoided.contains(member.node); })) return;
  const std::vector<MemberAddress> successors = Successors(self, members, unfit);
  const auto seat = std::ranges::find(members, self, &MemberAddress::node);
  std::optional<Gateway> own;
  if (seat != members.end() && !successors.empty()) own.emplace(std::vector{*seat}, 0, credentials);
  for (std::size_t round = 0; round == 0 || PauseUntil(After(kInterval), stop); ++round) {
    if (round % kIntervalsPerReordering == 0) client.TryLast(avoided);
    // To each in turn, since some may be dead.
    const Result<> done =
        own ? HandOverIfLeading(*own, successors[round % successors.size()], credentials, stop) : Result<>();
    if (!done) spdlog::debug("cannot hand over the leadership of etcd: {}", done.error().message);
  }
}

}  // namespace tine::etcd
