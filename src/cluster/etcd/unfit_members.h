#pragma once

#include <set>
#include <stop_token>
#include <vector>

#include "cluster/etcd/member_address.h"
#include "net/credentials.h"

namespace tine::etcd {

class Client;

struct Unfit {
  std::set<NodeId> sick;  // Slow, or failed.
  std::set<NodeId> leaving;
  bool operator==(const Unfit&) const = default;
};

// To whom the member on `self` should hand over if it leads; none if it is fit. One that is sick may reach only members
// that are leaving, which then hand over in their turn.
std::vector<MemberAddress> Successors(NodeId self, std::vector<MemberAddress> members, const Unfit& unfit);

// Keeps etcd from waiting for the members on `unfit` nodes. The client uses others if it can. And since every write
// waits for the leader's disk, and etcd replaces only a leader that stops altogether, such a member on `self` hands
// over whenever it leads. Returns when `stop` is requested, or at once if there is nothing to do.
void AvoidUnfitMembers(Client& client, NodeId self, const std::vector<MemberAddress>& members, const Unfit& unfit,
                       const Credentials& credentials, const std::stop_token& stop);

}  // namespace tine::etcd
