#pragma once

#include <string_view>

namespace tine::kernel {

// Answers the debugger's requests, until it lets the test go on. See abi/command_debugging.h.
void ServeDebugger(bool may_write_registers);

// As kSeekText gave it.
std::string_view SoughtText();

}  // namespace tine::kernel
