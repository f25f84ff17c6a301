// Tells a bench what it cannot have, in its own terms.
#include "toolchain/guest/exit.h"

// VlMTaskVertex's constructor, which only a model with threads calls.
extern "C" [[noreturn]] void __wrap__ZN13VlMTaskVertexC1Ej() {
  tine::guest::FailTask(
      "the model was Verilated with --threads, but a task has one thread. Verilate without --threads and "
      "--trace-threads, and run tests side by side instead");
}
