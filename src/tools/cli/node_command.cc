// `tine node`.
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <csignal>
#include <iostream>
#include <system_error>

#include "base/out_of_threads.h"
#include "base/wakeup.h"
#include "cluster/config/data_folder.h"
#include "cluster/node/node.h"
#include "tools/cli/command_line.h"
#include "tools/cli/json_log.h"
#include "tools/cli/log_sink.h"
#include "tools/cli/open_service.h"
#include "tools/client/interruption.h"
#include "tools/dashboard/node_site.h"

namespace tine {
namespace {

// packaging/tine-node@.service restarts a node after any other failure.
constexpr ExitCode kWasRemoved{3};

struct Flags {
  std::string config_file;
  std::string log_format = "text";
  bool found = false;
  bool until_sigint = false;
};

// As the kernel or SQLite words it. SQLite takes some failed reads for damage, and the next try salvages any real
// damage.
bool IsDiskError(const Error& error) {
  return error.message.contains(std::generic_category().message(EIO)) || error.message.contains("disk I/O error") ||
         error.message.contains("disk image is malformed");
}

// Waits for a disk that gives errors, as a running node does. Each try is a whole start, and holds nothing afterwards.
Result<std::unique_ptr<Node>> StartOnceTheDiskWorks(const NodeConfig& config, const std::stop_token& stop) {
  for (bool has_said_so = false;; has_said_so = true) {
    Result<std::unique_ptr<Node>> node = Node::Start(config, NodeSite(config.id));
    if (node || !IsDiskError(node.error())) return node;
    if (!has_said_so) spdlog::error("cannot start ({}), and will keep trying; check the disk", node.error().message);
    if (!Sleep(std::chrono::seconds(2), stop)) return node;
  }
}

Result<ExitCode> RunNode(const Flags& flags) {
  SetGivingUpOnThreads(nullptr);
  const NodeConfig config = TRY(NodeConfig::Load(flags.config_file));
  if (flags.found) {
    TRY(FoundDataFolder(config));
    return ExitCode::kOk;
  }
  KeepNodeFromTools(config);
  const Interruption interruption;
  if (flags.until_sigint) {
    for (const int number : {SIGTERM, SIGHUP}) std::signal(number, SIG_IGN);
  }
  spdlog::set_default_logger(spdlog::create<LogSink>(ToString(config.id)));
  if (flags.log_format == "json") spdlog::set_formatter(std::make_unique<JsonLogFormatter>());
  if (config.cluster.state(config.id) == NodeState::kRemoved) {
    std::cerr << fmt::format("tine: {} has been removed; `tine cluster add` makes a new node\n", ToString(config.id));
    return kWasRemoved;
  }
  const std::unique_ptr<Node> node = TRY(StartOnceTheDiskWorks(config, interruption.token()));
  spdlog::info("listening on {}, with {} slots", config.listen.ToString(), config.slots);
  // Each thread's heap would otherwise keep all that it ever had.
  while (!node->removed() && Sleep(std::chrono::seconds(2), interruption.token())) {
    TRY(node->CheckLevel());
    malloc_trim(0);
  }
  spdlog::info(node->removed() ? "stopping, since the cluster has removed this node" : "stopping");
  return ExitCode::kOk;
}

}  // namespace

void AddNodeCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command =
      command_line.Add(command_line.root(), "node", "Run one node of a cluster, until it is sent SIGTERM",
                       [flags] { return RunNode(*flags); });
  command.add_option("--config", flags->config_file, "A node.toml, as written by `tine cluster init`")
      ->required()
      ->type_name("FILE");
  // It lets a cluster of one or two nodes begin; there is no gain to measure. It is off because n0 cannot tell a first
  // start from a lost disk, and would deny the runs of a cluster that has since grown. Give it at the first start, or
  // after n0 lost its disk if the cluster never grew. See journal/bugs/L10-emptied-first-node-founds-a-cluster.md.
  command.add_flag("--found", flags->found,
                   "Let n0 of a cluster that never had three nodes start with an empty data folder, and exit");
  // For nodes that serve one command, which needs them to save its run when a batch system signals all of the job.
  // Any other node must obey its service manager. See journal/bugs/L108-a-signal-loses-finished-tests.md.
  command.add_flag("--until-sigint", flags->until_sigint, "Ignore SIGTERM and hang-ups");
  command.add_option("--log-format", flags->log_format, "Of what it writes to stderr")
      ->check(CLI::IsMember({"text", "json"}))
      ->envname("TINE_LOG_FORMAT")
      ->capture_default_str();
}

}  // namespace tine
