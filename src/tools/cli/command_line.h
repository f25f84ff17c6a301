// How a command joins `tine`: its file defines an Add...Commands function, which is declared here and called by main.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <string>

#include "base/ids.h"
#include "cluster/config/config.h"
#include "tools/cli/exit_code.h"

namespace tine {

class CommandLine {
 public:
  // Runs once the whole command line has been parsed. An error is printed as one line, and decides the exit code.
  using Action = std::function<Result<ExitCode>()>;

  CommandLine();

  CLI::App& root() { return root_; }
  // Adds a command to `parent`: root(), or a group that is a subcommand of that. The caller adds its options, whose
  // variables `action` must keep alive.
  CLI::App& Add(CLI::App& parent, const std::string& name, const std::string& description, Action action);

  ExitCode Run(int argc, char** argv);
  // What came after "--", untouched by the parser.
  const std::vector<std::string>& program_arguments() const { return program_arguments_; }

 private:
  CLI::App root_;
  Action chosen_;
  std::vector<std::string> program_arguments_;
};

// Adds --cluster DIR, whose default is $TINE_CLUSTER.
CLI::Option* AddClusterOption(CLI::App& command, std::string& folder);
// Adds the positional RUN.
void AddRunArgument(CLI::App& command, std::string& run);
// Adds --night NAME.
CLI::Option* AddNightOption(CLI::App& command, std::string& night, const std::string& description);
// Adds --baseline RUN|NIGHT.
void AddBaselineOption(CLI::App& command, std::optional<std::string>& baseline);
// Adds RUN and --night, of which the action must check that it has one.
void AddRunOrNight(CLI::App& command, std::string& run, std::string& night);
Result<> CheckRunOrNight(const std::string& run, const std::string& night);
// Adds an option whose value is a SIZE, such as 512M or 4GiB.
CLI::Option* AddSizeOption(CLI::App& command, const std::string& name, auto& bytes, const std::string& description) {
  return command.add_option(name, bytes, description)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->type_name("SIZE");
}
// For the value of --node.
Result<NodeId> ParseNodeName(const std::string& name);
// Adds --slots K and --memory SIZE, for each of the nodes that the command starts.
void AddResourceOptions(CLI::App& command, NodeResources& resources);

// Adds --nodes N, for a cluster on this host.
CLI::Option* AddNodesOption(CLI::App& command, std::optional<unsigned>& nodes, const std::string& description);

void AddBinCommands(CommandLine& command_line);
void AddClusterCommands(CommandLine& command_line);
void AddClusterChangeCommands(CommandLine& command_line);  // After those.
void AddCompletionCommands(CommandLine& command_line);
void AddDashboardCommand(CommandLine& command_line);
void AddDebugCommand(CommandLine& command_line);
void AddDoctorCommand(CommandLine& command_line);
void AddExportCommands(CommandLine& command_line);
void AddHistoryCommand(CommandLine& command_line);
void AddImageCommand(CommandLine& command_line);
void AddInspectCommands(CommandLine& command_line);
void AddJobCommands(CommandLine& command_line);
void AddListCommand(CommandLine& command_line);
void AddNodeCommand(CommandLine& command_line);
void AddReplayCommand(CommandLine& command_line);
void AddRerunCommand(CommandLine& command_line);
void AddSavedRunCommands(CommandLine& command_line);
void AddTestsCommand(CommandLine& command_line);
void AddUserCommands(CommandLine& command_line);  // After AddClusterCommands.
void AddWhyCommand(CommandLine& command_line);

}  // namespace tine
