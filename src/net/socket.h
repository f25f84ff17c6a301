// TCP sockets, all non-blocking.
#pragma once

#include <span>

#include "base/fd.h"
#include "net/deadline.h"
#include "net/host_port.h"

namespace tine {

// kBadInput if the port is in use or the address is not this host's.
Result<Fd> ListenOn(const HostPort& address);
// No descriptor if nobody is waiting.
Result<Fd> Accept(const Fd& listener);

// Gives the IP address of a host, and blocks.
Result<std::string> LookUpHost(const std::string& host);

// Blocks only to look a name up. The socket becomes writable once connected; a refusal shows when it is first used.
Result<Fd> BeginConnect(const HostPort& address);
// Dials the first address and, after each `stagger` in which nothing has been heard, the next as well. Gives the
// position and the socket of the first that accepts or refuses. Blocks.
Result<std::pair<std::size_t, Fd>> ConnectToAny(std::span<const HostPort> addresses, std::chrono::milliseconds stagger,
                                                Deadline deadline);
// Whether a socket that has become writable is connected.
Result<> CheckConnected(const Fd& socket);

}  // namespace tine
