// `tine node`.
#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/command_line.h"
#include "cli/interruption.h"
#include "node/node.h"
#include "node/wakeup.h"

namespace tine {
namespace {

Result<ExitCode> RunNode(const std::string& config_file) {
  const NodeConfig config = TRY(NodeConfig::Load(config_file));
  spdlog::set_default_logger(spdlog::stderr_logger_mt(ToString(config.id)));
  const Interruption interruption;
  const std::unique_ptr<Node> node = TRY(Node::Start(config));
  spdlog::info("listening on {}, with {} slots", config.listen.ToString(), config.slots);
  // Each thread's heap would otherwise keep all that it ever had.
  while (Sleep(std::chrono::seconds(2), interruption.token())) malloc_trim(0);
  spdlog::info("stopping");
  return ExitCode::kOk;
}

}  // namespace

void AddNodeCommand(CommandLine& command_line) {
  const auto config_file = std::make_shared<std::string>();
  command_line
      .Add(command_line.root(), "node", "Run one node of a cluster, until it is sent SIGTERM",
           [config_file] { return RunNode(*config_file); })
      .add_option("--config", *config_file, "A node.toml, as written by `tine cluster init`")
      ->required()
      ->type_name("FILE");
}

}  // namespace tine
