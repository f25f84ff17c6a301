// tine-ld: the linker that tine-c++ names to clang. It runs lld, and adds the program's traps and its checksum.

#include <fcntl.h>
#include <llvm/Support/MemoryBuffer.h>
#include <llvm/Support/Program.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>
#include <set>

#include "abi/skipping.h"
#include "abi/user_folder.h"
#include "base/fd.h"
#include "base/scratch_folder.h"
#include "execute/program/link_scan.h"
#include "execute/program/references.h"
#include "execute/program/stamp.h"
#include "execute/program/traps.h"
#include "execute/rtl/describe_design.h"
#include "toolchain/compiler/direct_calls.h"
#include "toolchain/compiler/link_command.h"
#include "toolchain/compiler/namesakes.h"
#include "toolchain/compiler/old_constructors.h"
#include "toolchain/compiler/response_files.h"
#include "toolchain/compiler/shared_libraries.h"

namespace tine {
namespace {

// lld's exit code. What it prints goes to the file `printed`, if there is one.
Result<int> RunLld(const Arguments& arguments, std::optional<llvm::StringRef> printed = {}) {
  std::vector<llvm::StringRef> argv(arguments.begin(), arguments.end());
  Arguments shortened;
  if (!llvm::sys::commandLineFitsWithinSystemLimits(argv[0], argv)) {
    shortened = TRY(WithResponseFile(arguments));
    argv.assign(shortened.begin(), shortened.end());
  }
  std::string error;
  const int exit_code =
      llvm::sys::ExecuteAndWait(argv[0], argv, std::nullopt, {std::nullopt, printed, std::nullopt}, 0, 0, &error);
  if (exit_code < 0) return Fail(ErrorKind::kUnavailable, "{}: {} (is lld-19 installed?)", arguments[0], error);
  return exit_code;
}

// Calls `look` with the program.
auto Inspect(const std::filesystem::path& program, auto look) -> decltype(look(ElfFile())) {
  const auto file = llvm::MemoryBuffer::getFile(program.string());
  if (!file) return Fail(ErrorKind::kUnavailable, "{}: {}", program.native(), file.getError().message());
  return look(TRY(ElfFile::Parse(AsBytes(std::string_view((*file)->getBuffer())))));
}

// The unwinder's index, which says where each function lies.
Result<Bytes> LayoutOf(const ElfFile& program) {
  const ElfFile::Section* index = program.FindSection(".eh_frame_hdr");
  return index == nullptr ? Bytes() : ToBytes(index->bytes);
}

// For when the program is started directly. A path that does not fit is left out, and the program then goes by the
// PATH.
Result<> RecordCommand(const std::filesystem::path& program, const std::string& command) {
  return Inspect(program, [&](const ElfFile& elf) -> Result<> {
    const ElfFile::Section* room = elf.FindSection(abi::user_folder::kCommandSection);
    if (room == nullptr || command.size() >= room->bytes.size()) return {};
    return TRY(Fd::Open(program, O_WRONLY)).WriteAt(room->header.sh_offset, AsBytes(command));
  });
}

// Each link must shuffle alike, so `*` leaves out the relocations and debugging sections that only some of them have.
Arguments WithSameShuffle(const Arguments& given) {
  constexpr std::string_view kShuffleAll = "--shuffle-sections=*=";
  Arguments result;
  for (const std::string& argument : given) {
    if (!argument.starts_with(kShuffleAll)) {
      result.push_back(argument);
      continue;
    }
    for (const char* kind : {"text", "rodata", "data", "bss", "init_array", "fini_array"})
      result.push_back(fmt::format("--shuffle-sections=.{}*={}", kind, argument.substr(kShuffleAll.size())));
  }
  return result;
}

// Where each function begins that the pass is not known to have read.
std::set<abi::Address> ForeignFunctionsIn(const ElfFile& program) {
  std::set<abi::Address> functions;
  for (const ElfFile::Symbol& symbol : program.symbols) {
    if (symbol.function) functions.insert(symbol.address);
  }
  for (const abi::Range& own : References::In(program).examined)
    functions.erase(functions.lower_bound(own.begin), functions.lower_bound(std::max(own.end, own.begin + 1)));
  return functions;
}

// Code that the pass has not read may write any signal of a model that skips idle logic, so the runtime must be told.
std::string ScriptForUnseenCode(const ElfFile& program, std::span<const LinkedSection> sections,
                                const Toolchain& toolchain) {
  if (std::ranges::count(sections, abi::skip::kLastInstanceSection, &LinkedSection::name) == 0) return "";
  std::set<std::string_view> seen, trusted;
  for (const LinkedSection& section : sections) {
    if (section.name == abi::skip::kExposedSection) seen.insert(section.file);
  }
  // A file may have the work of two compilers: after `ld -r`, or as an archive's members of one name.
  const std::set<abi::Address> foreign = ForeignFunctionsIn(program);
  for (const LinkedSection& section : sections) {
    if (!section.name.starts_with(".text") || section.range.empty() || trusted.contains(section.file)) continue;
    const bool has_foreign = foreign.lower_bound(section.range.begin) != foreign.lower_bound(section.range.end);
    if (seen.contains(section.file) && !has_foreign) continue;
    if (!TrustedRanges({&section, 1}, toolchain.SupportFile(""), {}).empty()) {
      trusted.insert(section.file);
      continue;
    }
    fmt::print(stderr,
               "tine-ld: note: this tine-c++ did not compile {}{}, so the model will compare all its signals, and "
               "gain less from skipping idle logic\n",
               seen.contains(section.file) ? "all of " : "", ShortNameOf(section));
    return fmt::format("{} = 1;\n", abi::skip::kUnseenCodeSymbol);
  }
  return "";
}

Result<int> Link(std::span<const char* const> arguments) {
  const Toolchain toolchain = Toolchain::AroundThisExecutable(2);
  Arguments given, trusted;
  for (const std::string& argument : WithSameShuffle(TRY(ExpandResponseFiles(arguments)))) {
    argument.starts_with(kTrustFlag) ? trusted.push_back(argument.substr(kTrustFlag.size()))
                                     : given.push_back(argument);
  }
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
  if (const int exit_code = TRY(link(namesakes.TrialFlags(), quietly, trace_file))) {
    TRY(CheckNeedsNoSharedLibrary(given));
    return exit_code;
  }
  std::ifstream trace(trace_file);
  for (std::string line; std::getline(trace, line);) namesakes.Note(line);
  const Arguments flags = namesakes.SparingFlags();
  // This link has the program's own name and inputs, so it is the one to write any list of dependencies.
  const Arguments with_relocations = {"--unresolved-symbols=ignore-all", "--no-warnings", "--emit-relocs",
                                      "--strip-debug", "-Map=" + map_file.string()};
  if (const int exit_code = TRY(link(flags, with_relocations, trace_file))) return exit_code;
  // It has every symbol's name spelt out, and so is no small file.
  const auto map = llvm::MemoryBuffer::getFile(map_file.string());
  if (!map) return Fail(ErrorKind::kUnavailable, "{}: {}", map_file.native(), map.getError().message());
  const std::vector<LinkedSection> sections = SectionsInMap((*map)->getBuffer());
  const std::string script = scratch.path() / "traps.ld";
  const std::string aside = "--dependency-file=" + (scratch.path() / "dependencies").string();
  const Result<Bytes> layout = Inspect(*command.program, [&](const ElfFile& program) -> Result<Bytes> {
    const auto traps = FindTrapsAtLink(program, sections, TrustedRanges(sections, toolchain.SupportFile(""), trusted));
    const std::string text = TRY(ScriptForTraps(TRY(traps))) + ScriptForUnseenCode(program, sections, toolchain);
    if (!(std::ofstream(script) << text << std::flush)) return FailWithErrno(script);
    return LayoutOf(program);
  });
  unlink(command.program->c_str());  // It would pass for up to date, should the next link fail.
  TRY(layout);
  if (const int exit_code = TRY(link(flags, {script, aside}))) return exit_code;
  if (TRY(Inspect(*command.program, LayoutOf)) != *layout) {
    unlink(command.program->c_str());
    return Fail(
        ErrorKind::kBadInput,
        "two links of the program put its code in different places; give --shuffle-sections a seed other than 0");
  }
  TRY(ReverseOldConstructors(*command.program, sections));
  TRY(Inspect(*command.program, [&](const ElfFile& elf) {
    return LinkSystemCallsDirectly(*command.program, elf, sections, toolchain.Libc());
  }));
  TRY(RecordCommand(*command.program, toolchain.command()));
  const RtlDesign design =
      TRY(Inspect(*command.program, [&](const ElfFile& elf) -> Result<RtlDesign> { return DescribeDesign(elf); }));
  for (const RtlModel& model : design.models) {
    for (const std::string& gap : GapsIn(model)) fmt::print(stderr, "tine-ld: warning: {}\n", gap);
  }
  if (!design.models.empty()) TRY(AddDesign(*command.program, design));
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
