// tine-ld: the linker that tine-c++ names to clang. It runs lld, then stamps the program with its checksum.

#include <llvm/Support/MemoryBuffer.h>
#include <llvm/Support/Program.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>

#include "base/scratch_folder.h"
#include "compiler/link_command.h"
#include "compiler/namesakes.h"
#include "compiler/old_constructors.h"
#include "compiler/response_files.h"
#include "program/labels.h"
#include "program/stamp.h"

namespace tine {
namespace {

// lld's exit code. What it prints goes to the file `printed`, if there is one.
Result<int> RunLld(const Arguments& arguments, std::optional<llvm::StringRef> printed = {}) {
  const std::vector<llvm::StringRef> argv(arguments.begin(), arguments.end());
  std::string error;
  const int exit_code =
      llvm::sys::ExecuteAndWait(argv[0], argv, std::nullopt, {std::nullopt, printed, std::nullopt}, 0, 0, &error);
  if (exit_code < 0) return Fail(ErrorKind::kUnavailable, "{}: {} (is lld-19 installed?)", Toolchain::Lld(), error);
  return exit_code;
}

bool AsksForMap(std::string_view argument) {
  if (argument.starts_with("--")) argument.remove_prefix(1);
  return argument.starts_with("-Map") || argument == "-M" || argument == "-print-map" || argument == "-cref";
}

Result<> WriteScriptForLabels(const std::filesystem::path& program, const std::filesystem::path& script) {
  const auto file = llvm::MemoryBuffer::getFile(program.string());
  if (!file) return Fail(ErrorKind::kUnavailable, "{}: {}", program.native(), file.getError().message());
  const ElfFile elf = TRY(ElfFile::Parse(AsBytes(std::string_view((*file)->getBuffer()))));
  if (!(std::ofstream(script) << ScriptForLabels(elf) << std::flush)) return FailWithErrno(script.native());
  return {};
}

Result<int> Link(std::span<const char* const> arguments) {
  const Toolchain toolchain = Toolchain::AroundThisExecutable(2);
  const Arguments given = TRY(ExpandResponseFiles(arguments));
  const std::string flags_file = "@" + toolchain.SupportFile("link_flags.txt");
  const Arguments usual_flags = TRY(ExpandResponseFiles(std::array{flags_file.c_str()}));
  const LinkCommand command = MakeLinkCommand(toolchain, usual_flags, given);
  if (!command.program) return RunLld(command.arguments);

  const ScratchFolder scratch = TRY(ScratchFolder::In(std::filesystem::absolute(*command.program).parent_path()));
  const std::filesystem::path map_file = scratch.path() / "map";
  const auto link = [&](const Arguments& flags, const Arguments& more, std::optional<llvm::StringRef> printed = {}) {
    Arguments all = MakeLinkCommand(toolchain, flags, given).arguments;
    all.insert(all.end(), more.begin(), more.end());
    return RunLld(all, printed);
  };
  Namesakes namesakes(toolchain, usual_flags);
  const std::string trace_file = scratch.path() / "trace";
  const Arguments quietly = {"--unresolved-symbols=ignore-all", "--no-warnings", "-o", scratch.path() / "trial"};
  if (const int exit_code = TRY(link(namesakes.TrialFlags(), quietly, trace_file))) return exit_code;
  std::ifstream trace(trace_file);
  for (std::string line; std::getline(trace, line);) namesakes.Note(line);
  const Arguments flags = namesakes.SparingFlags();
  Arguments with_relocations = quietly;
  with_relocations.insert(with_relocations.end(), {"--emit-relocs", "--strip-debug"});
  if (const int exit_code = TRY(link(flags, with_relocations, trace_file))) return exit_code;
  const std::string labels = scratch.path() / "labels.ld";
  TRY(WriteScriptForLabels(scratch.path() / "trial", labels));
  if (const int exit_code = TRY(link(flags, {labels, "-Map=" + map_file.string()}))) return exit_code;
  // lld writes only the last map that it is asked for.
  if (std::ranges::any_of(given, AsksForMap)) {
    if (const int exit_code = TRY(link(flags, {labels}))) return exit_code;
  }
  // It has every symbol's name spelt out, and so is no small file.
  const auto text = llvm::MemoryBuffer::getFile(map_file.string());
  if (!text) return Fail(ErrorKind::kUnavailable, "{}: {}", map_file.native(), text.getError().message());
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
