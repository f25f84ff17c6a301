#include "toolchain/compiler/toolchain.h"

namespace tine {

Toolchain Toolchain::AroundThisExecutable(int depth) {
  std::filesystem::path folder = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  for (int i = 0; i < depth; ++i) folder = folder.parent_path();
  return Toolchain(folder);
}

std::string Toolchain::Clang() { return TINE_LLVM_DIR "/bin/clang++"; }
std::string Toolchain::Lld() { return TINE_LLVM_DIR "/bin/ld.lld"; }
std::string Toolchain::Profdata() { return TINE_LLVM_DIR "/bin/llvm-profdata"; }

}  // namespace tine
