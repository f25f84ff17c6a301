#include "tools/cli/left_behind.h"

#include <fmt/format.h>
#include <re2/re2.h>
#include <unistd.h>

#include <deque>
#include <fstream>
#include <map>
#include <ranges>
#include <set>

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostNames = 4096;
constexpr std::size_t kMostBytesOfScript = 64 << 10;
constexpr std::size_t kMostScripts = 256;

// From `folder`, breadth first. A hidden folder, such as .git, is not entered.
std::vector<fs::path> NearestNames(const fs::path& folder, bool follows_links) {
  std::vector<fs::path> names;
  for (std::deque<fs::path> waiting(1); !waiting.empty(); waiting.pop_front()) {
    std::error_code error;
    for (fs::directory_iterator entry(folder / waiting.front(), error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      if (names.size() == kMostNames) return names;
      const fs::path name = entry->path().filename();
      names.push_back(waiting.front() / name);
      if (std::error_code ignored; entry->is_directory(ignored) && !name.native().starts_with('.') &&
                                   (follows_links || !entry->is_symlink(ignored))) {
        waiting.push_back(names.back());
      }
    }
  }
  return names;
}

// No bench reads what it was built from, and a job is smaller without those names. A .v may be a memory's image.
bool IsOfBuild(const fs::path& name) {
  static const LazyRE2 kEnding = {.pattern_ = R"(\.(?:[acdho]|cc|cpp|hpp|gch|mk|sv|svh|vh))"};
  return RE2::FullMatch(name.extension().native(), *kEnding);
}

// As "../a.hex" is in +vectors=../a.hex. No folder near the list need have it.
void AddNamedFile(const ListFile& file, std::string_view text, std::set<std::string>& names) {
  const fs::path path = fs::path(text.substr(text.find('=') + 1)).lexically_normal();
  if (std::error_code ignored; path.has_parent_path() && !names.contains(path) &&
                               (fs::exists(path, ignored) || fs::exists(file.folder() / path, ignored))) {
    names.insert(path);
  }
}

// Its start, if it is a script or a makefile. Otherwise empty.
std::string ScriptIn(const fs::path& path) {
  static const LazyRE2 kName = {.pattern_ = R"((?:GNUm|[Mm])akefile.*|.*\.(?:sh|bash|mk|py|pl|pm|tcl|rb))"};
  const bool is_named_so = RE2::FullMatch(path.filename().native(), *kName);
  if (std::error_code ignored; (!is_named_so && path.has_extension()) || !fs::is_regular_file(path, ignored)) return "";
  std::string text(kMostBytesOfScript, '\0');
  text.resize(std::ifstream(path).read(text.data(), std::ssize(text)).gcount());
  return is_named_so || text.starts_with("#!") ? text : "";
}

// Each variable that the text reads, in the syntax of a shell, make, Python, Perl or Tcl, is noted with `place`.
void NoteReads(std::string_view text, const std::string& place, std::map<std::string, std::string>& reads) {
  static const LazyRE2 kRead = {
      .pattern_ = R"((?m)(?:\$ENV\{["']?|\$(?:::)?env\(|\$[({]?|(?:environ|getenv|ENV)(?:\.get)?[[(]\s*["']|)"
                  R"(^\s*ifn?def\s+)([A-Za-z_]\w*)|^\s*(?:export\s+)?([A-Za-z_]\w*)\s*[?+]=)",
      .options_ = RE2::Latin1};
  re2::StringPiece rest(text);
  for (std::string name, of_make; RE2::FindAndConsume(&rest, *kRead, &name, &of_make);) {
    reads.try_emplace(name + of_make, place);
  }
}

// A command has its own of these, or they only describe the submitter's session.
bool IsOfSession(std::string_view name) {
  static const LazyRE2 kName = {.pattern_ =
                                    "HOME|LANG|LANGUAGE|LC_.*|PATH|PWD|OLDPWD|TZ|USER|LOGNAME|HOSTNAME|SHELL|"
                                    "SHLVL|TERM|TMPDIR|DISPLAY|_|MAKEFLAGS|MAKELEVEL|MFLAGS"};
  return RE2::FullMatch(name, *kName);
}

}  // namespace

Bytes DigestFilesInReach(const ListFile& file, const JobSpec& job) {
  if (std::ranges::none_of(file.tests, [](const auto& test) { return test.command.words.empty(); })) return {};
  std::set<std::string> names;
  std::set<fs::path> folders;
  for (const fs::path& folder : {file.folder(), fs::path(".")}) {
    if (std::error_code ignored; !folders.insert(fs::canonical(folder, ignored)).second) continue;
    for (const fs::path& name : NearestNames(folder, /*follows_links=*/true)) {
      if (!IsOfBuild(name)) names.insert(name);
    }
  }
  const auto add_named = [&](const std::vector<std::string>& arguments, const Variables& variables) {
    for (const std::string& argument : arguments) AddNamedFile(file, argument, names);
    for (const std::string& value : variables | std::views::values) AddNamedFile(file, value, names);
  };
  add_named(job.arguments, job.environment);
  for (const auto* sections : {&file.tops, &file.tests}) {
    for (const ListFile::Section& section : *sections) add_named(section.setup.arguments, section.setup.environment);
  }
  return DigestNames(std::vector<std::string_view>(names.begin(), names.end()));
}

std::vector<std::string> DescribeWithheldVariables(const ListFile& file, const Variables& given) {
  if (!file.HasCommands()) return {};
  std::set<std::string> withheld;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const std::string name(text.substr(0, text.find('=')));
    if (!IsOfSession(name) && !given.contains(name)) withheld.insert(name);
  }
  std::set<std::string_view> words;
  for (const ListFile::Section& test : file.tests) {
    for (const auto* section : {&test, &file.TopOf(test)}) {
      for (const std::string& name : section->setup.environment | std::views::keys) withheld.erase(name);
    }
    for (const auto* command : {&test.command, &test.before, &test.after}) {
      words.insert(command->words.begin(), command->words.end());
    }
  }
  std::map<std::string, std::string> reads;
  for (const std::string_view word : words) NoteReads(word, file.path, reads);
  std::size_t scripts = 0;
  for (const fs::path& name : NearestNames(file.folder(), /*follows_links=*/false)) {
    const std::string script = ScriptIn(file.folder() / name);
    NoteReads(script, name, reads);
    if (!script.empty() && ++scripts == kMostScripts) break;
  }
  std::vector<std::string> warnings;
  for (const std::string& name : withheld) {
    if (name.starts_with("COCOTB_")) reads.try_emplace(name, "cocotb");
    if (!reads.contains(name)) continue;
    warnings.push_back(
        fmt::format("{0} reads the variable {1}, which only your shell has; give it with --env {1}=\"${1}\", or with "
                    "env in the list",
                    reads.at(name), name));
  }
  return warnings;
}

}  // namespace tine
