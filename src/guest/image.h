// Where the linker put things.
#pragma once

#include <elf.h>

#include <span>

#include "abi/layout.h"

namespace tine::guest {

std::span<const Elf64_Phdr> ProgramHeaders();

// The static data of the C and C++ libraries and of this runtime.
abi::Range LibraryData();

// The program's own thread_local variables, without errno and the libraries' others.
abi::Range ProgramThreadLocals();

}  // namespace tine::guest
