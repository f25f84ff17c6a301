// tine-ld: the linker that tine-c++ names to clang. It runs lld, then stamps the program with its checksum.

#include <llvm/Support/MemoryBuffer.h>
#include <llvm/Support/Program.h>

#include <algorithm>
#include <cstdio>

#include "base/scratch_folder.h"
#include "compiler/link_command.h"
#include "compiler/old_constructors.h"
#include "compiler/response_files.h"
#include "program/stamp.h"

namespace tine {
namespace {

// lld's exit code.
Result<int> RunLld(const Arguments& arguments) {
  const std::vector<llvm::StringRef> argv(arguments.begin(), arguments.end());
  std::string error;
  const int exit_code = llvm::sys::ExecuteAndWait(argv[0], argv, std::nullopt, {}, 0, 0, &error);
  if (exit_code < 0) return Fail(ErrorKind::kUnavailable, "{}: {} (is lld-19 installed?)", Toolchain::Lld(), error);
  return exit_code;
}

bool AsksForMap(std::string_view argument) {
  if (argument.starts_with("--")) argument.remove_prefix(1);
  return argument.starts_with("-Map") || argument == "-M" || argument == "-print-map" || argument == "-cref";
}

Result<int> Link(std::span<const char* const> arguments) {
  LinkCommand command = MakeLinkCommand(Toolchain::AroundThisExecutable(2), TRY(ExpandResponseFiles(arguments)));
  if (!command.program) return RunLld(command.arguments);
  // lld writes only the last map that it is asked for.
  if (std::ranges::any_of(command.arguments, AsksForMap)) {
    if (const int exit_code = TRY(RunLld(command.arguments))) return exit_code;
  }
  const ScratchFolder scratch = TRY(ScratchFolder::In(std::filesystem::absolute(*command.program).parent_path()));
  const std::filesystem::path map = scratch.path() / "map";
  command.arguments.push_back("-Map=" + map.string());
  if (const int exit_code = TRY(RunLld(command.arguments))) return exit_code;
  // It has every symbol's name spelt out, and so is no small file.
  const auto text = llvm::MemoryBuffer::getFile(map.string());
  if (!text) return Fail(ErrorKind::kUnavailable, "{}: {}", map.native(), text.getError().message());
  TRY(ReverseOldConstructors(*command.program, (*text)->getBuffer()));
  TRY(StampProgram(*command.program));
  return 0;
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) {
  const tine::Result<int> exit_code = tine::Link({argv + 1, argv + argc});
  if (!exit_code) fmt::print(stderr, "tine-ld: {}\n", exit_code.error().message);
  return exit_code.value_or(1);
}
