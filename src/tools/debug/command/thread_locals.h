#pragma once

#include "tools/debug/command/attached_process.h"

namespace tine {

// Finds thread-local variables as glibc keeps them, by the symbols that it has for debuggers. gdb looks those up.
class ThreadLocals {
 public:
  // Takes what follows "qSymbol:", and gives the reply.
  std::string AskForSymbols(std::string_view packet);

  // Where a thread's variables of one library start, by its entry in the dynamic linker's list; or with no entry, of
  // the program. Nothing, if the thread has none yet.
  Result<std::optional<std::uint64_t>> Find(const AttachedProcess& process, std::uint32_t thread,
                                            std::optional<std::uint64_t> entry) const;

 private:
  Result<std::uint64_t> FindGeneration(const AttachedProcess& process, std::uint64_t module) const;

  std::array<std::uint64_t, 3> symbols_{};
  std::size_t asked_ = 0;
};

}  // namespace tine
