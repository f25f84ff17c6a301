#include "execute/rtl/verilator_call.h"

#include <fcntl.h>
#include <llvm/ADT/StringExtras.h>
#include <llvm/Support/MD5.h>
#include <re2/re2.h>
#include <sys/stat.h>

#include <set>

#include "base/process.h"
#include "base/scratch_folder.h"
#include "base/small_file.h"
#include "execute/rtl/generated_code.h"
#include "execute/rtl/verilator_words.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

// docs/signals.md names these.
constexpr std::uint32_t kOldestVersion = 5006;
constexpr std::uint32_t kNewestVersion = 5054;

bool IsUnchanged(const VerilatorCall::Source& source, const fs::path& folder) {
  struct stat now = {};
  return stat((folder / source.path).c_str(), &now) == 0 && std::cmp_equal(now.st_size, source.size_bytes) &&
         now.st_mtim.tv_sec == source.changed_seconds && now.st_mtim.tv_nsec == source.changed_nanoseconds;
}

// A kit has it in the root, and Debian's package beside that. The record may have only its bare name.
fs::path ProgramOf(const Verilation& first) {
  for (const char* place : {"bin/verilator_bin", "../../bin/verilator_bin"}) {
    if (access((first.root / place).c_str(), X_OK) == 0) return first.root / place;
  }
  return first.call.program;
}

// What it printed; or else its first error. It starts no build.
Result<std::string> Run(const Verilation& first, const Words& arguments, const fs::path& folder, const fs::path& log) {
  static const RE2 kError("(%Error.*)");
  constexpr const char* kScript = R"(ulimit -s unlimited; export MAKE=true
      if [ -d "$1/include" ]; then export VERILATOR_ROOT="$1"; fi; shift; cd "$0" && exec "$@")";
  Command command = {.arguments = {"/bin/sh", "-c", kScript, folder, first.root, ProgramOf(first)},
                     .log = log,
                     .die_with_thread = true};
  std::ranges::copy(arguments, std::back_inserter(command.arguments));
  TRY(WriteSmallFile(log, ""));
  const bool has_succeeded = TRY(Process::Start(command)).AwaitSuccess();
  std::string printed = TRY(ReadWhole(log));
  if (has_succeeded) return printed;
  std::string error = printed.substr(0, printed.find('\n'));
  RE2::PartialMatch(printed, kError, &error);
  return Fail(ErrorKind::kUnavailable, "Verilator could not read the RTL again ({})", error);
}

Result<std::uint32_t> KnownVersionOf(const Verilation& first, const fs::path& log) {
  static const RE2 kVersion(R"(Verilator (\d+)\.(\d\d\d))");
  std::uint32_t major = 0;
  std::uint32_t minor = 0;
  RE2::PartialMatch(TRY(Run(first, {"--version"}, "/", log)), kVersion, &major, &minor);
  const std::uint32_t version = 1000 * major + minor;
  if (version >= kOldestVersion && version <= kNewestVersion) return version;
  return Fail(ErrorKind::kUnavailable,
              "Tine knows Verilator {:.3f} to {:.3f}, and with {}.{:03} some signals may be missing too",
              kOldestVersion / 1000.0, kNewestVersion / 1000.0, major, minor);
}

// So that the second run waits for no input, and writes none of the user's files.
Result<> Confine(Words& words, const fs::path& folder, const fs::path& scratch) {
  static const RE2 kDescriptor(R"(/dev/stdin|/dev/fd/\d+|/proc/\w+/fd/\d+)");
  static const RE2 kOutput("--?[-a-z]+-output");
  for (std::size_t i = 0; i < words.size(); ++i) {
    if (std::error_code error; RE2::FullMatch(words[i], kDescriptor) || fs::is_fifo(folder / words[i], error))
      return Fail(ErrorKind::kNotFound, "Verilator had read {}, which cannot be read again", words[i]);
    if (i > 0 && RE2::FullMatch(words[i - 1], kOutput)) words[i] = scratch / "output";
  }
  words.insert(words.begin(), {"-MAKEFLAGS", "#"});  // A shell reads them, and now takes the others for a comment.
  words.insert(words.end(), {"-Wno-fatal", "--Mdir", scratch, "--waiver-output", scratch / "output"});
  return {};
}

Result<> CheckIsSame(const Verilation& first, const fs::path& folder, const fs::path& scratch) {
  const auto sources_of = [&](const VerilatorCall& call) {
    std::set<fs::path> paths;
    for (const VerilatorCall::Source& source : call.sources) paths.insert((folder / source.path).lexically_normal());
    return paths;
  };
  const VerilatorCall again = VerilatorCall::Parse(TRY(ReadWhole(FileEndingWith(scratch, "__verFiles.dat"))));
  std::vector<fs::path> read_once;
  std::ranges::set_symmetric_difference(sources_of(again), sources_of(first.call), std::back_inserter(read_once));
  if (!read_once.empty()) {
    return Fail(ErrorKind::kNotFound,
                "Verilator read {} in only one of its two runs; link in the environment that it had",
                read_once.front().native());
  }
  for (const auto& [name, sum] : first.sums) {
    if (SumOf(ReadWhole(scratch / name).value_or("")) == sum) continue;
    return Fail(ErrorKind::kNotFound,
                "Verilator wrote another {} this time; give it --build, or put its quoted arguments in a file for -f",
                name);
  }
  return {};
}

}  // namespace

Result<std::string> ReadWhole(const fs::path& path) {
  const Fd file = TRY(Fd::Open(path, O_RDONLY));
  std::error_code error;
  const std::uint64_t size_bytes = fs::file_size(path, error);
  std::string text(error ? 0 : size_bytes, '\0');
  TRY(file.ReadAt(0, {reinterpret_cast<std::uint8_t*>(text.data()), text.size()}));
  return text;
}

std::string SumOf(std::string_view text) {
  return llvm::MD5::hash(llvm::arrayRefFromStringRef(text)).digest().str().str();
}

VerilatorCall VerilatorCall::Parse(std::string_view text) {
  static const RE2 kArguments(R"re(C "(.*)")re", RE2::Latin1);
  static const RE2 kFile(R"re(([ST]) +(\d+) +\S+ +\S+ +\S+ +(-?\d+) +(\d+) .*"([^"]*)")re", RE2::Latin1);
  VerilatorCall call;
  ForEachLine(text, [&](std::string_view line) {
    std::string kind;
    std::string name;
    Source file;
    if (RE2::FullMatch(line, kArguments, &call.arguments)) return;
    if (!RE2::FullMatch(line, kFile, &kind, &file.size_bytes, &file.changed_seconds, &file.changed_nanoseconds, &name))
      return;
    file.path = name;
    if (kind == "T") {
      call.written.push_back(file.path);
    } else if (file.path.filename().native().starts_with("verilator_bin")) {
      if (!call.program.is_absolute()) call.program = file.path;
    } else if (file.size_bytes != 0) {
      call.sources.push_back(file);
    }
  });
  return call;
}

Result<DesignTree> VerilateAgain(const Verilation& first) {
  // What was meant for `make` can be taken for an option or a module.
  static const RE2 kStray(R"((?:Invalid option|containing module): '?([^\s']+?)(?:'|\.\.\.|\)$))");
  const char* temporary = std::getenv("TMPDIR");
  const ScratchFolder scratch = TRY(ScratchFolder::In(temporary == nullptr || *temporary != '/' ? "/tmp" : temporary));
  const fs::path log = scratch.path() / "log";
  const std::uint32_t version = TRY(KnownVersionOf(first, log));

  const std::optional<RunningVerilator> running = FindAncestorWith(first.call);
  const std::vector<fs::path> folders = running ? std::vector{running->folder} : first.folders;
  const auto folder = std::ranges::find_if(folders, [&](const fs::path& each) {
    return std::ranges::all_of(first.call.sources, [&](const auto& source) { return IsUnchanged(source, each); });
  });
  if (folder == folders.end()) return Fail(ErrorKind::kNotFound, "the RTL was not found as Verilator had read it");
  Words words = running ? running->words : WordsOf(first.call, first.makefile, *folder);
  TRY(Confine(words, *folder, scratch.path()));
  std::ranges::copy(OptionsForTree(version), std::back_inserter(words));
  for (Result<std::string> done; !(done = Run(first, words, *folder, log));) {
    std::string stray;
    if (running || !RE2::PartialMatch(done.error().message, kStray, &stray) || std::erase(words, stray) == 0)
      return std::unexpected(done.error());
  }
  TRY(CheckIsSame(first, *folder, scratch.path()));
  return ReadTree(scratch.path(), version);
}

}  // namespace tine
