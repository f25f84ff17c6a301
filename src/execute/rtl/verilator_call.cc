#include "execute/rtl/verilator_call.h"

#include <re2/re2.h>
#include <sys/stat.h>

#include <fstream>
#include <set>
#include <sstream>

#include "base/process.h"
#include "base/scratch_folder.h"
#include "base/small_file.h"
#include "execute/rtl/generated_code.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

bool IsUnchanged(const VerilatorCall::Source& source, const fs::path& folder) {
  struct stat now = {};
  return stat((folder / source.path).c_str(), &now) == 0 && std::cmp_equal(now.st_size, source.size_bytes) &&
         now.st_mtim.tv_sec == source.changed_seconds && now.st_mtim.tv_nsec == source.changed_nanoseconds;
}

// Only the makefile shows whether `-CFLAGS -O2 -DWIDE` had a macro for the RTL.
std::string WithoutCompilersFlags(std::string arguments, std::string_view makefile) {
  static const RE2 kListed(R"(\s+(.*) \\)");
  Words values;
  ForEachLine(makefile, [&](std::string_view line) {
    if (std::string value; RE2::FullMatch(line, kListed, &value)) values.push_back(value);
  });
  std::ranges::sort(values, std::greater(), &std::string::size);
  arguments += ' ';
  for (std::string& value : values) {
    std::ranges::replace(value, '"', '_');
    RE2::Replace(&arguments, "--?(?:C|LD)FLAGS " + RE2::QuoteMeta(value) + " ", "");
  }
  return arguments;
}

// Whether the space between these was part of a path.
bool AreOnePath(const VerilatorCall& call, std::string first, const std::string& second) {
  static const RE2 kOption(R"(^(?:-I|\+incdir\+))");
  RE2::Replace(&first, kOption, "");
  const auto continues = [&](const fs::path& path) { return path.native().starts_with(first + " " + second); };
  return std::ranges::any_of(call.sources, continues, &VerilatorCall::Source::path) ||
         std::ranges::any_of(call.written, continues);
}

// False if it had none.
bool RemoveOptionsToBuild(std::string& text) {
  static const RE2 kBinary(R"re((^|\s)"?--?binary"?(\s|$))re");
  static const RE2 kBuild(R"re((^|\s)"?--?(?:build|hierarchical|flatten)"?(\s|$))re");
  bool had_any = false;
  while (RE2::Replace(&text, kBinary, R"(\1--cc --exe --timing\2)") || RE2::Replace(&text, kBuild, R"(\1\2)"))
    had_any = true;
  return had_any;
}

Result<Words> ArgumentsOf(const VerilatorCall& call, std::string_view makefile, const fs::path& folder,
                          const fs::path& scratch) {
  static const RE2 kQuoted(R"(((?:^| )(?:-G|-D|-pvalue\+|\+define\+)\S*?=)_(.*?)_( |\+|$))");
  static const RE2 kForOthers(R"((^| )--?(?:MAKE|C|LD)FLAGS \S*(?: \w+=\S*)*)");
  std::string text = WithoutCompilersFlags(call.arguments, makefile);
  RE2::GlobalReplace(&text, kForOthers, "");
  RemoveOptionsToBuild(text);
  while (RE2::Replace(&text, kQuoted, R"(\1"\2"\3)")) continue;
  Words words;
  std::istringstream stream(text);
  for (std::string word; stream >> word;) {
    if (!words.empty() && (std::ranges::count(words.back(), '"') % 2 != 0 || AreOnePath(call, words.back(), word))) {
      words.back() += " " + word;
    } else {
      words.push_back(word);
    }
  }
  for (std::size_t i = 1; i < words.size(); ++i) {
    std::string options = words[i - 1] == "-f" ? ReadSmallFile(folder / words[i]).value_or("") : "";
    if (!RemoveOptionsToBuild(options)) continue;
    words[i] = scratch / fmt::format("{}.f", i);
    TRY(WriteSmallFile(words[i], options));
  }
  return words;
}

// The environment, or a new file in a folder that is searched, can lead it to others.
Result<> CheckReadSameFiles(const VerilatorCall& call, const fs::path& folder, const fs::path& scratch) {
  const auto whole = [&](const VerilatorCall::Source& source) { return (folder / source.path).lexically_normal(); };
  std::set<fs::path> known;
  std::ranges::transform(call.sources, std::inserter(known, known.end()), whole);
  Result<std::string> list = ReadSmallFile(scratch / "Vagain__verFiles.dat");
  if (!list) list = ReadSmallFile(scratch / "Vagain__hier.dir/Vagain__verFiles.dat");
  const VerilatorCall again = VerilatorCall::Parse(TRY(list));
  for (const VerilatorCall::Source& source : again.sources) {
    if (source.path.parent_path() != scratch && !known.contains(whole(source)))
      return Fail(ErrorKind::kNotFound, "Verilator found {}, which it had not read before", source.path.native());
  }
  return {};
}

// The first error, if it failed.
Result<std::optional<std::string>> Run(const VerilatorCall& call, const Words& arguments, bool wants_json,
                                       const fs::path& folder, const fs::path& scratch) {
  static const RE2 kError("(%Error.*)");
  // The script finds Verilator's own files. But Debian's cannot find the program once VERILATOR_ROOT is set.
  const fs::path script = call.program.parent_path() / "verilator";
  const bool needs_script = std::getenv("VERILATOR_ROOT") == nullptr && access((folder / script).c_str(), X_OK) == 0;
  Command command = {.arguments = {"/bin/sh", "-c", R"(ulimit -s unlimited; export MAKE=true; cd "$0" && exec "$@")",
                                   folder, needs_script ? script : call.program},
                     .log = scratch / "log",
                     .die_with_thread = true};
  std::ranges::copy(arguments, std::back_inserter(command.arguments));
  command.arguments.insert(command.arguments.end(),
                           {"-Wno-fatal", "--MMD", "--skip-identical", "--prefix", "Vagain", "--Mdir", scratch,
                            wants_json ? "--json-only" : "--xml-only",
                            wants_json ? "--json-only-output" : "--xml-output", scratch / "tree"});
  TRY(WriteSmallFile(command.log, ""));
  if (TRY(Process::Start(command)).AwaitSuccess()) return std::nullopt;
  const std::string log = TRY(ReadSmallFile(command.log));
  std::string error = log.substr(0, log.find('\n'));
  RE2::PartialMatch(log, kError, &error);
  return error;
}

}  // namespace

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

Result<Elaboration> ElaborateAgain(const VerilatorCall& call, std::string_view makefile,
                                   const std::vector<fs::path>& folders) {
  // What was meant for `make` can be taken for an option or a module.
  static const RE2 kStray(R"((?:Invalid option|containing module): '?([^\s']+?)(?:'|\.\.\.|$))");
  const auto folder = std::ranges::find_if(folders, [&](const fs::path& each) {
    return std::ranges::all_of(call.sources, [&](const auto& source) { return IsUnchanged(source, each); });
  });
  if (folder == folders.end()) return Fail(ErrorKind::kNotFound, "the RTL was not found as Verilator had read it");
  const char* temporary = std::getenv("TMPDIR");
  const ScratchFolder scratch = TRY(ScratchFolder::In(temporary == nullptr || *temporary != '/' ? "/tmp" : temporary));
  Words arguments = TRY(ArgumentsOf(call, makefile, *folder, scratch.path()));
  bool wants_json = true;
  while (const std::optional<std::string> error = TRY(Run(call, arguments, wants_json, *folder, scratch.path()))) {
    std::string stray;
    RE2::PartialMatch(*error, kStray, &stray);
    if (wants_json && stray == "--json-only") {
      wants_json = false;
    } else if (std::erase(arguments, stray) == 0) {
      return Fail(ErrorKind::kUnavailable, "Verilator could not read the RTL again ({})", *error);
    }
  }
  TRY(CheckReadSameFiles(call, *folder, scratch.path()));
  std::ifstream tree(scratch.path() / "tree");
  return Elaboration(TRY(wants_json ? ReadJsonTree(tree) : ReadXmlTree(tree)));
}

}  // namespace tine
