// What tools are told of the test's network, which is its own loopback.
#pragma once

#include "toolchain/kernel/sockets/socket.h"

namespace tine::kernel {

// SIOCGIFCONF and its kin. ENOTTY for any other request.
CallResult ControlInterfaces(std::uint32_t request, Address argument);

// /proc/net, with its tables of sockets and interfaces.
void AddNetworkFiles(Inode& proc);

}  // namespace tine::kernel
