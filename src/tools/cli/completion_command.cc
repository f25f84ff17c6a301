// `tine completion`. The script that it prints only asks `tine __complete` what may come next, so it is never stale.
#include <iostream>
#include <set>

#include "runs/run/run_id.h"
#include "tools/cli/command_line.h"
#include "tools/cli/open_service.h"
#include "tools/report/morning.h"
#include "tools/report/test_cases.h"

namespace tine {
namespace {

// With nothing to offer, the shell completes a file's name.
constexpr std::string_view kBash = R"(_tine() {
  mapfile -t COMPREPLY < <("${COMP_WORDS[0]}" __complete -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null)
}
complete -o default -F _tine tine
)";

constexpr std::string_view kZsh = R"zsh(#compdef tine
_tine() {
  local -a offers=(${(f)"$(${~words[1]} __complete -- "${(@)words[2,CURRENT]}" 2>/dev/null)"})
  if (( $#offers )); then compadd -a offers; else _files; fi
}
if [[ $funcstack[1] == _tine ]]; then _tine; else compdef _tine tine; fi
)zsh";

// What the words so far have said.
struct Position {
  const CLI::App* command;
  const CLI::Option* wanted = nullptr;  // The option or positional that the next word is for.
  std::string cluster;
  std::string run;  // The first positional.
};

Position Follow(const CLI::App& root, std::span<const std::string> words) {
  const char* usual = std::getenv("TINE_CLUSTER");
  Position at{.command = &root, .cluster = usual == nullptr ? "" : usual};
  std::size_t positionals = 0;
  for (const std::string& word : words) {
    const auto named = at.command->get_subcommands([&](const CLI::App* app) { return app->check_name(word); });
    if (word == "=") continue;  // Bash makes three words of --cluster=DIR.
    if (const CLI::Option* option = std::exchange(at.wanted, nullptr)) {
      if (option->check_name("--cluster")) at.cluster = word;
    } else if (word.starts_with('-')) {
      option = at.command->get_option_no_throw(word);
      if (option != nullptr && option->get_expected_min() > 0) at.wanted = option;
    } else if (!named.empty()) {
      at.command = named.front();
    } else if (positionals++ == 0) {
      at.run = word;
    }
  }
  const auto all = at.command->get_options([](const CLI::Option* option) { return option->get_positional(); });
  if (at.wanted == nullptr && positionals < all.size()) at.wanted = all[positionals];
  return at;
}

bool NamesRun(const CLI::Option& option) {
  return option.get_name().starts_with("RUN") || option.get_type_name() == "RUN";
}

Result<std::vector<std::string>> Candidates(const Position& at, std::string_view start) {
  std::vector<std::string> words;
  if (start.starts_with('-')) {
    for (const CLI::Option* option : at.command->get_options()) {
      for (const std::string& name : option->get_lnames()) words.push_back("--" + name);
    }
  } else if (at.wanted == nullptr) {
    for (const CLI::App* command : at.command->get_subcommands({})) {
      if (!command->get_group().empty()) words.push_back(command->get_name());
    }
  } else if (NamesRun(*at.wanted)) {
    for (const RunSummary& run : TRY(TRY(OpenService(at.cluster))->List())) words.push_back(ToString(run.id));
  } else if (at.wanted->check_name("--night")) {
    std::set<std::string> nights;
    for (const RunSummary& run : TRY(TRY(OpenService(at.cluster))->ListSome({.since = TRY(ParseSince("8d"))})).runs) {
      if (IsPlainWord(run.night) && nights.insert(run.night).second) words.push_back(run.night);
    }
  } else if (at.wanted->check_name("--task") && !at.run.empty()) {
    const std::unique_ptr<RunService> service = TRY(OpenService(at.cluster));
    const Manifest manifest = TRY(service->Describe(TRY(ResolveRun(*service, at.run))));
    for (const TestCase& test : TRY(ListTestCases(manifest, *TRY(service->OpenBlobs(manifest))))) {
      words.push_back(test.task_word());
    }
  }
  return words;
}

// The last of `words` is the one being typed.
Result<ExitCode> Complete(const CLI::App& root, std::span<const std::string> words) {
  if (words.empty()) return ExitCode::kOk;
  const std::span<const std::string> before = words.first(words.size() - 1);
  if (std::ranges::count(before, "--") > 0) return ExitCode::kOk;
  for (const std::string& word : TRY(Candidates(Follow(root, before), words.back()))) {
    if (word.starts_with(words.back())) std::cout << word << "\n";
  }
  return ExitCode::kOk;
}

}  // namespace

void AddCompletionCommands(CommandLine& command_line) {
  CLI::App& root = command_line.root();
  CLI::App& group = *root.add_subcommand("completion", "Print a script for your shell: source <(tine completion bash)");
  for (const auto& [shell, script] : {std::pair("bash", kBash), std::pair("zsh", kZsh)}) {
    command_line.Add(group, shell, fmt::format("For {}", shell), [script] {
      std::cout << script;
      return ExitCode::kOk;
    });
  }
  command_line.Add(root, "__complete", "", [&] { return Complete(root, command_line.program_arguments()); }).group("");
}

}  // namespace tine
