// tine-ld: the linker that tine-c++ names to clang. It runs lld, then stamps the program with its checksum.

#include <llvm/Support/Program.h>

#include <cstdio>

#include "compiler/link_command.h"
#include "compiler/response_files.h"
#include "program/stamp.h"

namespace tine {
namespace {

// lld's exit code.
Result<int> Link(std::span<const char* const> arguments) {
  const LinkCommand command = MakeLinkCommand(Toolchain::AroundThisExecutable(2), TRY(ExpandResponseFiles(arguments)));
  const std::vector<llvm::StringRef> argv(command.arguments.begin(), command.arguments.end());
  std::string error;
  const int exit_code = llvm::sys::ExecuteAndWait(argv[0], argv, std::nullopt, {}, 0, 0, &error);
  if (exit_code < 0) return Fail(ErrorKind::kUnavailable, "{}: {} (is lld-19 installed?)", Toolchain::Lld(), error);
  if (exit_code == 0 && command.program) TRY(StampProgram(*command.program));
  return exit_code;
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) {
  const tine::Result<int> exit_code = tine::Link({argv + 1, argv + argc});
  if (!exit_code) fmt::print(stderr, "tine-ld: {}\n", exit_code.error().message);
  return exit_code.value_or(1);
}
