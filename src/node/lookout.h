#pragma once

#include <stop_token>

#include "etcd/membership.h"
#include "node/peers.h"

namespace tine {

// A node that reaches etcd but too few nodes to make three copies could hold on to its runs and its shards for ever,
// and finish none. This withdraws it from the membership while that is so, and while the others could do without it.
// Returns when `stop` is requested.
void WithdrawWhileCutOff(Peers& peers, etcd::Membership& membership, const std::stop_token& stop);

}  // namespace tine
