// Exit handlers and the destructors of statics run only in the root. Those that a child adds travel up with its
// joins, as the guard of a static that it initialised does, and are dropped whenever its writes are.
#pragma once

#include <cstdint>

namespace tine::guest {

struct ExitHandler {
  enum class Kind : std::uint64_t { kProcess, kThread, kWithStatus, kQuick };

  Kind kind;
  void (*run)(void*);
  void* argument;
  void* module;
};

// In the root, hands the C library those that joins have brought. It allocates.
void RegisterJoinedExitHandlers();

}  // namespace tine::guest
