#pragma once

#include <functional>
#include <stop_token>

#include "base/process.h"
#include "cluster/etcd/member_address.h"

namespace tine::etcd {

// etcd keeps a connection to its client port for ever, with up to 160 KB, though it never shows a credential; and has
// no setting against that. So until it is stopped, this hangs up on the oldest of those whenever there are very many.
//
// Nor does etcd look at a credential again once a connection is made, and nothing shows whose a connection is. So
// whenever `has_revoked_more` says so, this hangs up on everybody, on both ports. Those who may, dial again.
//
// It needs Linux 5.6, and leave to trace `etcd`.
void TurnStrangersAway(const std::stop_token& stop, const Process& etcd, const MemberAddress& member,
                       const std::function<bool()>& has_revoked_more);

}  // namespace tine::etcd
