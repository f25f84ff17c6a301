// Reading an ELF file, and mapping it in place of a process's memory.
#pragma once

#include <elf.h>
#include "toolchain/kernel/process/process.h"

namespace tine::kernel {

struct ElfProgram {
  // ENOEXEC if it is malformed. Fails the test if it is of a kind that cannot be run.
  static Result<ElfProgram> Read(InodePointer file);

  InodePointer file;
  Elf64_Ehdr header{};
  std::vector<Elf64_Phdr> segments;
  std::string interpreter;
};

// All that exec has found out, and nothing that lies in the memory that it replaces.
struct ProgramToLoad {
  ElfProgram program;
  std::optional<ElfProgram> interpreter;
  std::string path;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
};

// For the running process, in its own space. If that fails, it has a SIGSEGV.
void LoadNextProgram();

// Lets the running process's stack reach its RLIMIT_STACK, where nothing is in the way, and no further.
void GrowStack();

}  // namespace tine::kernel
