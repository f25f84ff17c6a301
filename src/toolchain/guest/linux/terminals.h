// Pseudo-terminals that nobody attaches to, as a model of a UART opens in case a person wants to. The task holds the
// master. What it writes there is dropped, and it reads only the echo. Using the other end fails the task.
//
// Both ends are of FileKind::kPipe, and the echo is in the master's pipe.
#pragma once

#include "toolchain/guest/linux/open_file.h"
#include "toolchain/guest/linux/system_call.h"

namespace tine::guest {

// /dev/ptmx, or the other end of a master that is open.
std::optional<File> FindTerminal(const PrivateString& path);
bool IsTerminal(const File& file);

// Each takes a file for which that holds, and the last three return what their system calls would.
dev_t DeviceOf(const File& terminal);
PrivateString NameOfTerminal(const File& terminal);
int EventsOfTerminal(const File& terminal);  // As poll has them.
long OpenTerminal(const File& terminal, int flags);
long WriteToTerminal(const File& terminal, std::span<const char> bytes);
long ControlTerminal(const File& terminal, unsigned request, long argument);

}  // namespace tine::guest
