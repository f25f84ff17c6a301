// On a processor below x86-64-v3, `tine` says so instead of dying of an illegal instruction. This file alone is built
// for any x86-64, and it runs before all other code, even the shared libraries' constructors.
#include <unistd.h>

#include "tools/cli/exit_code.h"

#define _Bool bool  // NOLINT: glibc's header is written in C.
#include <sys/platform/x86.h>

namespace tine {
namespace {

void RefuseOldProcessor() {
  if (CPU_FEATURE_ACTIVE(AVX2) && CPU_FEATURE_ACTIVE(BMI1) && CPU_FEATURE_ACTIVE(BMI2) && CPU_FEATURE_ACTIVE(F16C) &&
      CPU_FEATURE_ACTIVE(FMA) && CPU_FEATURE_ACTIVE(LZCNT) && CPU_FEATURE_ACTIVE(MOVBE)) {
    return;
  }
  static constexpr char kMessage[] =
      "tine: this processor lacks x86-64-v3 (AVX2, BMI2, FMA); use a Haswell, a Zen or anything later, "
      "and give a virtual machine its host's model of processor\n";
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, kMessage, sizeof kMessage - 1);
  _exit(static_cast<int>(ExitCode::kAborted));
}

[[gnu::used, gnu::section(".preinit_array")]] void (*const kRunFirst)() = RefuseOldProcessor;

}  // namespace
}  // namespace tine
