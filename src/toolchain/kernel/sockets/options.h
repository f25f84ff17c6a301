#pragma once

#include "toolchain/kernel/sockets/socket.h"

namespace tine::kernel {

CallResult SetOption(Socket& socket, int level, int name, Address value, int size);
CallResult GetOption(Socket& socket, int level, int name, Address value, User<int> size);

}  // namespace tine::kernel
