#include "tools/why/changes.h"

#include <fmt/ranges.h>

#include <set>

#include "tools/why/trial_files.h"

namespace tine {
namespace {

using Words = std::vector<std::string>;

// Each night may have a folder of its own. So a file goes by its path from the list's folder, unless it lies outside
// that, and the other side has its whole path, or has nothing in its place.
PackedFiles ByNames(const PackedFiles& files, const TrialFiles& side, const PackedFiles& others,
                    const TrialFiles& other) {
  PackedFiles named;
  for (const auto& [path, file] : files) {
    const std::filesystem::path relative = std::filesystem::path(path).lexically_relative(side.folder());
    const std::string counterpart = (other.folder() / relative).lexically_normal();
    const bool has_moved = !others.contains(path) && others.contains(counterpart) && !files.contains(counterpart);
    named[has_moved || *relative.begin() != ".." ? relative.native() : path] = file;
  }
  return named;
}

template <class Value>
Result<> AddUnlike(std::string_view noun, const std::map<std::string, Value>& first,
                   const std::map<std::string, Value>& second, const auto& are_alike, Words& changes) {
  std::set<std::string> names;
  for (const auto* each : {&first, &second}) {
    for (const auto& [name, value] : *each) names.insert(name);
  }
  for (const std::string& name : names) {
    const char* const how = !first.contains(name) ? ", which is new" : !second.contains(name) ? ", which is gone" : "";
    if (*how != '\0' || !TRY(Result<bool>(are_alike(first.at(name), second.at(name)))))
      changes.push_back(fmt::format("the {} {}{}", noun, name, how));
  }
  return {};
}

std::map<std::string, std::string> VariablesOf(const RerunJob& rerun) {
  auto variables = rerun.list() ? rerun.setup().environment : std::map<std::string, std::string>();
  variables.insert(rerun.job().environment.begin(), rerun.job().environment.end());
  return variables;
}

std::string ArgumentsOf(const RerunJob& rerun) {
  Words words = rerun.job().arguments;
  if (rerun.list()) words.insert(words.end(), rerun.setup().arguments.begin(), rerun.setup().arguments.end());
  return fmt::format("[{}]", fmt::join(words, " "));
}

std::map<std::string, Bytes> KeysOf(const RerunJob& rerun) {
  const TestSetup& setup = rerun.setup();
  const auto words_of = [](const std::optional<CommandSetup>& command) {
    return Encode(command ? command->words : Words());
  };
  const std::optional<SharedBoot>& boot = rerun.list()->boot;
  return {{"pass", Encode(setup.pass)},
          {"fail", Encode(setup.fail)},
          {"excuse", Encode(setup.excuse)},
          {"logs", Encode(setup.logs)},
          {"clock", Encode(setup.clock)},
          {"max_time", Encode(setup.max_time)},
          {"max_ticks", Encode(setup.max_ticks)},
          {"timeout", Encode(setup.timeout)},
          {"branch_at", boot ? Encode(boot->until_time) : Bytes()},
          {"command", words_of(setup.command)},
          {"before", words_of(setup.before)},
          {"after", words_of(setup.after)},
          {"cpus", Encode(CommandOf(setup).cpus)}};
}

// Those that either test opened come first, since a folder has much that no test reads.
Result<> AddUnlikeFilesOfImages(TrialFiles& before, TrialFiles& after, Words& changes) {
  const PackedFiles were = TRY(before.FilesApartFrom(&after));
  const PackedFiles are = TRY(after.FilesApartFrom(&before));
  std::array files = {ByNames(were, before, are, after), ByNames(are, after, were, before)};
  std::vector<std::string> names;
  for (const auto& [name, file] : files[0]) {
    if (files[1].contains(name) && TRY(before.HasAlike(file, after, files[1].at(name)))) names.push_back(name);
  }
  for (const std::string& name : names) files[0].erase(name), files[1].erase(name);
  std::array<PackedFiles, 2> opened;
  if (files[0].size() + files[1].size() > 2) {
    const std::array paths = {before.FindOpened(), after.FindOpened()};
    for (const std::size_t side : {0, 1}) {
      for (const auto& [name, file] : files[side]) {
        if (!paths[side].contains(file.path)) continue;
        for (const std::size_t each : {0, 1}) {
          if (files[each].contains(name)) opened[each].emplace(name, files[each].at(name));
        }
      }
    }
  }
  const auto are_alike = [](const PackedFile&, const PackedFile&) { return false; };
  TRY(AddUnlike("file", opened[0], opened[1], are_alike, changes));
  for (const std::size_t side : {0, 1}) {
    for (const auto& [name, file] : opened[side]) files[side].erase(name);
  }
  const bool knows_opened = !opened[0].empty() || !opened[1].empty();
  return AddUnlike(knows_opened ? "unopened file" : "file", files[0], files[1], are_alike, changes);
}

}  // namespace

Result<Words> ListChanges(RunService& service, const Trial& one, const Trial& other) {
  TrialFiles before = TRY(TrialFiles::Of(service, one));
  TrialFiles after = TRY(TrialFiles::Of(service, other));
  const RerunJob &first = before.rerun(), &second = after.rerun();
  Words changes;
  if (ArgumentsOf(first) != ArgumentsOf(second))
    changes.push_back(fmt::format("the arguments, from {} to {}", ArgumentsOf(first), ArgumentsOf(second)));
  TRY(AddUnlike("variable", VariablesOf(first), VariablesOf(second), std::equal_to(), changes));
  TRY(AddUnlike("file", first.Files(), second.Files(), std::equal_to(), changes));
  if (!first.list()) return changes;
  TRY(AddUnlike("expected file", first.setup().expect, second.setup().expect, std::equal_to(), changes));
  TRY(AddUnlike("key", KeysOf(first), KeysOf(second), std::equal_to(), changes));
  if (CommandOf(first.setup()).images.empty() || CommandOf(second.setup()).images.empty()) return changes;
  TRY(AddUnlikeFilesOfImages(before, after, changes));
  const CommandPlace &was = *first.list()->commands, &is = *second.list()->commands;
  if (was.folder != is.folder)
    changes.push_back(fmt::format("the list's folder, from {} to {}", was.folder, is.folder));
  if (was.kernel != is.kernel) changes.emplace_back("Tine's kernel for commands");
  return changes;
}

}  // namespace tine
