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
#include "execute/rtl/verilator_words.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

bool IsUnchanged(const VerilatorCall::Source& source, const fs::path& folder) {
  struct stat now = {};
  return stat((folder / source.path).c_str(), &now) == 0 && std::cmp_equal(now.st_size, source.size_bytes) &&
         now.st_mtim.tv_sec == source.changed_seconds && now.st_mtim.tv_nsec == source.changed_nanoseconds;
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
  Words words;
  for (std::string& word : TRY(WordsOf(call, makefile, folder))) {
    if (word.contains(' ') || !RemoveOptionsToBuild(word)) {
      words.push_back(word);
      continue;
    }
    std::istringstream instead(word);
    while (instead >> word) words.push_back(word);
  }
  static const RE2 kDescriptor(R"(/dev/stdin|/dev/fd/\d+|/proc/\w+/fd/\d+)");
  static const RE2 kOutput("--?[-a-z]+-output");
  for (std::error_code error; const std::string& word : words) {
    if (RE2::FullMatch(word, kDescriptor) || fs::is_fifo(folder / word, error))
      return Fail(ErrorKind::kNotFound, "Verilator had read {}, which cannot be read again", word);
  }
  for (std::size_t i = 1; i < words.size(); ++i) {
    if (RE2::FullMatch(words[i - 1], kOutput)) words[i] = scratch / "output";
    std::string options = words[i - 1] == "-f" ? ReadSmallFile(folder / words[i]).value_or("") : "";
    if (!RemoveOptionsToBuild(options)) continue;
    words[i] = scratch / fmt::format("{}.f", i);
    TRY(WriteSmallFile(words[i], options));
  }
  return words;
}

// Of a word that Verilator has rejected, and so was part of another. False if that other may have been a definition,
// or if it named a source by a variable that the link does not have.
bool EraseStray(const VerilatorCall& call, const std::string& stray, Words& words) {
  const auto has_name = [name = fs::path(stray).filename()](const VerilatorCall::Source& source) {
    return source.path.filename() == name;
  };
  if (stray.contains('$') || std::ranges::any_of(call.sources, has_name)) return false;
  const auto follows_definition = [&](const std::string& one, const std::string& next) {
    return IsDefinition(one) && next == stray;
  };
  if (std::ranges::adjacent_find(words, follows_definition) != words.end()) return false;
  const bool may_be_a_value = !stray.starts_with('-') && std::ranges::count(words, stray) > 1;
  return !may_be_a_value && std::erase(words, stray) > 0;
}

// What --l2-name calls the top module. Empty if it has its own name.
std::string OtherNameOfTop(const Words& words, const fs::path& folder) {
  static const RE2 kOption(R"re((?s).*(?:^|\s)"?--?l2-name"?\s+"?(\w+))re", RE2::Latin1);
  static const RE2 kComment(R"((?:^|\s)(?://|#).*|/\*(?s:.*?)\*/)", RE2::Latin1);
  std::string text;
  for (std::size_t i = 0; i < words.size(); ++i) {
    const bool has_options = i > 0 && (words[i - 1] == "-f" || words[i - 1] == "-F");
    std::string options = has_options ? ReadSmallFile(folder / words[i]).value_or("") : words[i];
    RE2::GlobalReplace(&options, kComment, " ");
    text += " " + options;
  }
  std::string name;
  RE2::PartialMatch(text, kOption, &name);
  return name;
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
                            "--waiver-output", scratch / "output", wants_json ? "--json-only" : "--xml-only",
                            wants_json ? "--json-only-output" : "--xml-output", scratch / "tree"});
  TRY(WriteSmallFile(command.log, ""));
  if (TRY(Process::Start(command)).AwaitSuccess()) return std::nullopt;
  const std::string log = TRY(ReadSmallFile(command.log));
  std::string error = log.substr(0, log.find('\n'));
  RE2::PartialMatch(log, kError, &error);
  return error;
}

}  // namespace

FileDate DateOf(const fs::path& file) {
  struct stat now = {};
  return stat(file.c_str(), &now) == 0 ? FileDate(now.st_mtim.tv_sec, now.st_mtim.tv_nsec) : FileDate();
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
      call.written_dates[file.path.filename()] = {file.changed_seconds, file.changed_nanoseconds};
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
    } else if (!EraseStray(call, stray, arguments)) {
      return Fail(ErrorKind::kUnavailable, "Verilator could not read the RTL again ({})", *error);
    }
  }
  TRY(CheckReadSameFiles(call, *folder, scratch.path()));
  std::ifstream tree(scratch.path() / "tree");
  return Elaboration(TRY(wants_json ? ReadJsonTree(tree) : ReadXmlTree(tree)), OtherNameOfTop(arguments, *folder));
}

}  // namespace tine
