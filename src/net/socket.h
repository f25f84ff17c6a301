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

// The IP address from which this host would dial `peer`. It sends nothing, but may block to look a name up.
Result<std::string> OwnAddressTowards(const HostPort& peer);

// Blocks only to look a name up. The socket becomes writable once connected; a refusal shows when it is first used.
Result<Fd> BeginConnect(const HostPort& address);
// Dials the first address and, after each `stagger` in which nothing has been heard, the next as well. Gives the
// position and the socket of the first that accepts or refuses. Blocks.
Result<std::pair<std::size_t, Fd>> ConnectToAny(std::span<const HostPort> addresses, std::chrono::milliseconds stagger,
                                                Deadline deadline);
// Whether a socket that has become writable is connected. If the other host refused, the error is of kind `if_refused`.
Result<> CheckConnected(const Fd& socket, ErrorKind if_refused = ErrorKind::kUnavailable);
// Whether it is connected, and the other host's kernel acknowledges what it is sent. If the program there is silent all
// the same, then it is slow or paused, and a new connection would only give it more to do.
bool IsAcknowledged(int socket);
bool HasBytesWaiting(int socket);

}  // namespace tine
