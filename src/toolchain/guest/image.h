// Where the linker put things.
#pragma once

#include <elf.h>

#include <span>

#include "abi/layout.h"

namespace tine::guest {

std::span<const Elf64_Phdr> ProgramHeaders();

// Constants, vtables among them.
abi::Range Constants();

// The static data of this runtime, and that of the libraries which compiler/library_state.txt calls private.
abi::Range LibraryData();

// Whether a pointer there could be to a variable or an object on the heap.
bool IsVariable(abi::Address address);

// The program's own thread_local variables, without errno and the libraries' others.
abi::Range ProgramThreadLocals();

// The values of pthread_setspecific, which are the program's just as those are.
abi::Range ThreadSpecificValues();

// What sbrk can give the program. The C library took the start of the area for itself.
abi::Range ProgramBreakArea();
void NoteLibrarysBreak();

// Whether `function` is the C++ library's own operator delete, rather than one that the program put in its place.
bool IsLibraryDelete(abi::Address function);

}  // namespace tine::guest
