#include "toolchain/guest/exit_handlers.h"

#include "toolchain/guest/namesakes.h"
#include "toolchain/guest/task.h"

extern "C" int __real___cxa_atexit(void (*run)(void*), void* argument, void* module);
extern "C" int __real___cxa_thread_atexit(void (*run)(void*), void* argument, void* module);
extern "C" [[gnu::weak]] int __real_on_exit(void (*run)(void*), void* argument);
extern "C" [[gnu::weak]] int __real___cxa_at_quick_exit(void (*run)(void*), void* module);

namespace tine::guest {
namespace {

int Add(const ExitHandler& handler) {
  if (!task.is_root()) {
    task.exit_handlers->push_back(handler);
    return 0;
  }
  if (handler.kind == ExitHandler::Kind::kWithStatus) return __real_on_exit(handler.run, handler.argument);
  if (handler.kind == ExitHandler::Kind::kQuick) return __real___cxa_at_quick_exit(handler.run, handler.module);
  const auto add = handler.kind == ExitHandler::Kind::kProcess ? __real___cxa_atexit : __real___cxa_thread_atexit;
  return add(handler.run, handler.argument, handler.module);
}

}  // namespace

void RegisterJoinedExitHandlers() {
  if (!task.is_root() || !task.exit_handlers.made()) return;
  for (const ExitHandler& handler : *task.exit_handlers) Add(handler);
  task.exit_handlers->clear();
}

extern "C" {

int __wrap___cxa_atexit(void (*run)(void*), void* argument, void* module) {
  return Add({ExitHandler::Kind::kProcess, run, argument, module});
}

int __wrap___cxa_thread_atexit(void (*run)(void*), void* argument, void* module) {
  return Add({ExitHandler::Kind::kThread, run, argument, module});
}

UNLESS_THE_PROGRAMS("__wrap_", "__real_", "__tine_own_", on_exit);
int __tine_own_on_exit(void (*run)(void*), void* argument) {
  return Add({ExitHandler::Kind::kWithStatus, run, argument, nullptr});
}

int __wrap___cxa_at_quick_exit(void (*run)(void*), void* module) {
  return Add({ExitHandler::Kind::kQuick, run, nullptr, module});
}

}  // extern "C"
}  // namespace tine::guest
