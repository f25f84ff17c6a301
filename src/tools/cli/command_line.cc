#include "tools/cli/command_line.h"

#include <iostream>
#include "abi/descriptor.h"
#include "base/format_versions.h"
#include "base/level.h"
#include "cluster/config/local_cluster.h"
#include "tools/cli/earlier_results.h"
#include "tools/cli/refusals.h"

namespace tine {
namespace {

// "tine cluster up", or as much of that as was given.
std::string DeepestCommand(const CLI::App& app) {
  const std::vector<CLI::App*> chosen = app.get_subcommands();
  return chosen.empty() ? app.get_name() : app.get_name() + " " + DeepestCommand(*chosen.front());
}

// CLI11 takes 010 for 8, but a script that pads its seeds means 10.
void ReadNumbersAsDecimal(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    std::string type = option->get_type_name();
    type.resize(std::min(type.size(), type.find(':')));  // Its checks follow.
    if (type != "INT" && type != "UINT" && type != "N" && type != "K") continue;
    option->transform([](std::string text) {
      const std::size_t first = text.starts_with('-') ? 1 : 0;
      while (text.size() > first + 1 && text[first] == '0' && std::isdigit(text[first + 1]) != 0) text.erase(first, 1);
      return text;
    });
  }
  for (CLI::App* command : app.get_subcommands({})) ReadNumbersAsDecimal(*command);
}

std::string VersionText() {
  return fmt::format(
      "tine {}, for programs of rules version {}\n"
      "rules: it runs {} to {}\n"
      "protocol: {}\n"
      "formats: vault {} (it opens {} and later), export {} (it reads {} and later), catalog {}, input log {}",
      OwnRelease(), abi::kRulesVersion, abi::kOldestRulesVersion, abi::kRulesVersion, OwnLevels().ToString(),
      kVaultFormat, kOldestVaultFormat, kExportFormat, kOldestExportFormat, kCatalogFormat, kInputLogFormat);
}

}  // namespace

CommandLine::CommandLine()
    : root_("Runs parallel C++ programs, with the same result whatever the timing, the nodes or their failures.",
            "tine") {
  root_.require_subcommand(0, 1);
  root_.set_version_flag("--version", VersionText());
}

CLI::App& CommandLine::Add(CLI::App& parent, const std::string& name, const std::string& description, Action action) {
  return *parent.add_subcommand(name, description)->callback([this, action = std::move(action)] { chosen_ = action; });
}

ExitCode CommandLine::Run(int argc, char** argv) {
  char** const dashes = std::find(argv + 1, argv + argc, std::string_view("--"));
  if (dashes != argv + argc) program_arguments_.assign(dashes + 1, argv + argc);
  ReadNumbersAsDecimal(root_);
  try {
    root_.parse(static_cast<int>(dashes - argv), argv);
    if (!chosen_) throw CLI::RequiredError("a command");
  } catch (const CLI::Success& help) {
    root_.exit(help);
    return ExitCode::kOk;
  } catch (const CLI::ParseError& error) {
    const Error refusal = {.kind = ErrorKind::kBadInput,
                           .message = fmt::format("{}; see `{} --help`", error.what(), DeepestCommand(root_))};
    std::cerr << fmt::format("tine: {}\n", RecordRefusedCommand({argv + 1, dashes}, refusal).message);
    if (const Result<> discarded = DiscardReportsOfRefusedCommand({argv + 1, dashes}); !discarded) {
      std::cerr << fmt::format("tine: {}\n", discarded.error().message);
    }
    return ExitCode::kBadUsage;
  }
  const Result<ExitCode> outcome = chosen_();
  if (outcome) return *outcome;
  std::cerr << fmt::format("tine: {}\n", outcome.error().message);
  return ExitCodeFor(outcome.error());
}

CLI::Option* AddClusterOption(CLI::App& command, std::string& folder) {
  // Not CLI11's envname, with which a command that was not chosen overwrites a `folder` that it shares.
  if (const char* usual = std::getenv("TINE_CLUSTER")) folder = usual;
  return command.add_option("--cluster", folder, "The cluster's folder (default: $TINE_CLUSTER)")->type_name("DIR");
}

void AddRunArgument(CLI::App& command, std::string& run) {
  command.add_option("RUN", run, "A run's id, or enough of its start")->required()->type_name("");
}

CLI::Option* AddNightOption(CLI::App& command, std::string& night, const std::string& description) {
  return command.add_option("--night", night, description)->type_name("NAME")->check([](const std::string& name) {
    return std::string(name.empty() ? "a night's name cannot be empty" : "");
  });
}

void AddBaselineOption(CLI::App& command, std::optional<std::string>& baseline) {
  command.add_option("--baseline", baseline, "Judge which failures are new by that, and not by the job's last run")
      ->type_name("RUN|NIGHT");
}

void AddRunOrNight(CLI::App& command, std::string& run, std::string& night) {
  AddRunArgument(command, run);
  command.get_option("RUN")->required(false);
  AddNightOption(command, night, "In place of RUN: every run that was submitted with this --night");
}

Result<> CheckRunOrNight(const std::string& run, const std::string& night) {
  if (run.empty() != night.empty()) return {};
  return Fail(ErrorKind::kBadInput, "either RUN or --night NAME is required, and not both; see `tine ls`");
}

void AddResourceOptions(CLI::App& command, NodeResources& resources) {
  command
      .add_option("--slots", resources.slots, "How many tasks each node runs at once; by default every core is used")
      ->type_name("K")
      ->check(CLI::Range(1U, kMaxSlots).description(""));
  AddSizeOption(command, "--memory", resources.memory_bytes,
                "The most memory for each node and its tasks, such as 512M or 4G; at least 64M");
}

CLI::Option* AddNodesOption(CLI::App& command, std::optional<unsigned>& nodes, const std::string& description) {
  return command.add_option("--nodes", nodes, description)
      ->type_name("N")
      ->check(CLI::Range(1U, kMaxLocalNodes).description(""));
}

Result<NodeId> ParseNodeName(const std::string& name) {
  if (const std::optional<NodeId> node = ParseNodeId(name)) return *node;
  return Fail(ErrorKind::kBadInput, "'{}' is not a node's id, such as n3; see `tine cluster status`", name);
}

}  // namespace tine
