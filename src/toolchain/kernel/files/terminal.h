// Pseudo-terminals, among a test's own processes.
#pragma once

#include "toolchain/kernel/files/inode.h"

namespace tine::kernel {

class Terminal;

// `ptmx`, `pts` and `tty`.
void AddTerminalDevices(Inode& devices);

// As the leader of its session ends.
void LoseSession(Terminal& terminal);

}  // namespace tine::kernel
