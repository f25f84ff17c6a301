#include "execute/task/command_line.h"

#include <re2/re2.h>

#include <ranges>

#include "execute/task/placeholders.h"
#include "execute/task/variables.h"

namespace tine {
namespace {

std::string GlobOfJust(std::string_view name) {
  std::string glob;
  for (const char letter : name)
    glob += std::string_view("*?[\\").contains(letter) ? std::string{'\\', letter} : std::string{letter};
  return glob;
}

// From rules 16, one that only names the file for a script's text does not count.
bool NamesSeed(const TestPart& test, std::string word) {
  static const LazyRE2 kLog = {.pattern_ = R"((?:>|\btee(?: +-a)? ) *[^\s;&|]+)", .options_ = RE2::Latin1};
  if (test.setup().command->is_script && test.rules_version() >= kRulesOfFindings) RE2::GlobalReplace(&word, *kLog, "");
  return HasPlaceholder(word, kSeedPlaceholder);
}

// Its command as one text, without the name of the log that `vvp -l` writes.
std::string WithoutLogOfIcarus(const TestPart& test) {
  static const LazyRE2 kLog = {.pattern_ = R"((\bvvp(?: +[^\s;&|]+)*? +-[inNsv]*l) *[^\s;&|]+)",
                               .options_ = RE2::Latin1};
  std::string text;
  for (const std::string& word : test.setup().command->words) text += word + " ";
  if (test.rules_version() >= kRulesOfFindings) RE2::GlobalReplace(&text, *kLog, R"(\1)");
  return text;
}

}  // namespace

std::vector<std::string> CommandLineOf(const TestPart& test) {
  const CommandSetup& command = *test.setup().command;
  const std::vector<std::string> arguments = test.Arguments();
  std::vector<std::string> words = command.words;
  for (std::string& word : words) word = FillIn(word, kSeedPlaceholder, std::to_string(test.Describe().seed));
  if (command.is_script) {
    std::string script = words.front();
    if (!arguments.empty()) script.erase(script.find_last_not_of(" \t\n") + 1).append(R"( "$@")");
    words = {"/bin/sh", "-c", script, "sh"};
  }
  words.insert(words.end(), arguments.begin(), arguments.end());
  return words;
}

std::vector<std::string> EnvironmentOf(const TestPart& test, const std::string& folder) {
  Variables fixed = {{"HOME", "/"},   {"LANG", "C"},  {"PATH", "/usr/bin"},
                     {"PWD", folder}, {"TZ", "UTC0"}, {"USER", "tine"}};
  std::vector<std::string> texts = test.Environment();
  for (const std::string& text : texts) fixed.erase(text.substr(0, text.find('=')));
  for (const auto& [name, value] : fixed) texts.push_back(fmt::format("{}={}", name, value));
  return texts;
}

bool LacksItsSeed(const TestPart& test) {
  return test.setup().has_several_seeds && test.SeededTexts().empty() && !NamesSeed(test, WithoutLogOfIcarus(test));
}

bool HasSeedOnlyInWords(const TestPart& test) {
  return test.setup().has_several_seeds && test.setup().seeded_files.empty();
}

bool HasSeedOnlyInPlusargs(const TestPart& test) {
  static const LazyRE2 kPlusarg = {.pattern_ = R"((^|[\s"'])\+[^\s;&|]+)", .options_ = RE2::Latin1};
  const auto has_it_elsewhere = [&](std::string word) {
    RE2::GlobalReplace(&word, *kPlusarg, R"(\1)");
    return NamesSeed(test, std::move(word));
  };
  const auto is_plusarg = [](const std::string& text) { return text.starts_with('+'); };
  return test.setup().has_several_seeds && std::ranges::all_of(test.SeededTexts(), is_plusarg) &&
         !has_it_elsewhere(WithoutLogOfIcarus(test));
}

std::vector<std::string> LogGlobsOf(const TestPart& test, std::string_view prefix) {
  std::vector<std::string> logs = test.FillInSeed(test.setup().logs);
  logs.insert(logs.end(), {kStdoutLog, kStderrLog});
  const std::string start = GlobOfJust(prefix);
  std::vector<std::string> globs;
  for (const std::string& log : logs) {
    globs.push_back(start + log);
    if (const std::string just = GlobOfJust(log); just != log) globs.push_back(start + just);
  }
  return globs;
}

std::optional<std::vector<std::string>> OutputGlobsOf(const TestPart& test, const CommandSetup& command) {
  return command.outputs ? std::optional(NamedGlobsOf(test, command)) : std::nullopt;
}

std::vector<std::string> NamedGlobsOf(const TestPart& test, const CommandSetup& command) {
  const TestSetup& setup = test.setup();
  std::vector<std::string> globs = test.FillInSeed(command.outputs.value_or(std::vector<std::string>()));
  std::ranges::move(LogGlobsOf(test, /*prefix=*/""), std::back_inserter(globs));
  for (const std::string& name : setup.expect | std::views::keys) globs.push_back(GlobOfJust(name));
  return globs;
}

}  // namespace tine
