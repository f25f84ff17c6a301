#include "toolchain/guest/profiles.h"

#include "toolchain/guest/task.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
[[gnu::weak]] void __llvm_profile_reset_counters();
[[gnu::weak]] void __llvm_profile_set_filename(const char* name);
[[gnu::weak]] int __llvm_profile_write_file();
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace tine::guest {

void StartChildsProfile() {
  if (__llvm_profile_reset_counters != nullptr) __llvm_profile_reset_counters();
}

void WriteChildsProfile() {
  if (__llvm_profile_set_filename == nullptr || __llvm_profile_write_file == nullptr) return;
  const UncappedHeap uncapped;
  __llvm_profile_set_filename(("/out/task-" + TaskName() + ".profraw").c_str());
  __llvm_profile_write_file();
}

}  // namespace tine::guest
