// TCP sockets, all non-blocking.
#pragma once

#include "base/fd.h"
#include "net/host_port.h"

namespace tine {

// kBadInput if the port is in use or the address is not this host's.
Result<Fd> ListenOn(const HostPort& address);
// No descriptor if nobody is waiting.
Result<Fd> Accept(const Fd& listener);

// Blocks only to look a name up. The socket becomes writable once connected; a refusal shows when it is first used.
Result<Fd> BeginConnect(const HostPort& address);

}  // namespace tine
