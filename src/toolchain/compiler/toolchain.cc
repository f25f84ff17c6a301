#include "toolchain/compiler/toolchain.h"

namespace tine {

Toolchain Toolchain::AroundThisExecutable(int depth) {
  std::filesystem::path folder = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  for (int i = 0; i < depth; ++i) folder = folder.parent_path();
  const std::string root = Toolchain(folder).SupportFile("root");
  std::error_code ignored;
  return Toolchain(folder, std::filesystem::is_directory(root, ignored) ? root : "");
}

std::string Toolchain::Clang() const { return root_ + TINE_LLVM_DIR "/bin/clang++"; }
std::string Toolchain::Lld() const { return root_ + TINE_LLVM_DIR "/bin/ld.lld"; }
std::string Toolchain::Profdata() const { return root_ + TINE_LLVM_DIR "/bin/llvm-profdata"; }
std::string Toolchain::Libc() const { return root_ + TINE_LIBC; }

}  // namespace tine
