#pragma once

#include <stop_token>

#include "base/process.h"

namespace tine::etcd {

// etcd keeps a connection to its client port for ever, with up to 160 KB, though it never shows a credential; and has
// no setting against that. So until it is stopped, this hangs up on the oldest of those whenever there are very many.
// It needs Linux 5.6, and leave to trace `etcd`.
void TurnStrangersAway(const std::stop_token& stop, const Process& etcd, std::uint16_t port);

}  // namespace tine::etcd
