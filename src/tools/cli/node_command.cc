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
#include "cluster/node/transient_node.h"
#include "tools/cli/command_line.h"
#include "tools/cli/json_log.h"
#include "tools/cli/log_sink.h"
#include "tools/cli/open_service.h"
#include "tools/client/cluster_service.h"
#include "tools/client/interruption.h"
#include "tools/dashboard/node_site.h"
#include "tools/report/run_digest.h"

namespace tine {
namespace {

// packaging/tine-node@.service restarts a node after any other failure.
constexpr ExitCode kWasRemoved{3};

struct Flags {
  std::string config_file;
  std::string log_format = "text";
  bool found = false;
  bool until_sigint = false;
  std::string pool;
  std::string address;
  std::uint16_t port = 0;
  std::string data_dir = "/var/tmp";
  NodeResources resources;
};

// As the kernel or SQLite words it. SQLite takes some failed reads for damage, and the next try salvages any real
// damage.
bool IsDiskError(const Error& error) {
  return error.message.contains(std::generic_category().message(EIO)) || error.message.contains("disk I/O error") ||
         error.message.contains("disk image is malformed");
}

Node::MakeDigest MakeDigestIn(NodeId self) {
  return [self, maker = std::make_shared<DigestMaker>()](RunId run, const std::function<Bytes(ByteView)>& door) {
    return maker->Make(*ClusterFromInside(self, door), run);
  };
}

// Waits for a disk that gives errors, as a running node does. Each try is a whole start, and holds nothing afterwards.
Result<std::unique_ptr<Node>> StartOnceTheDiskWorks(const NodeConfig& config, const std::stop_token& stop) {
  for (bool has_said_so = false;; has_said_so = true) {
    Result<std::unique_ptr<Node>> node = Node::Start(config, NodeSite(config.id), MakeDigestIn(config.id));
    if (node || !IsDiskError(node.error())) return node;
    if (!has_said_so) spdlog::error("cannot start ({}), and will keep trying; check the disk", node.error().message);
    if (!Sleep(std::chrono::seconds(2), stop)) return node;
  }
}

void LogAs(const std::string& name, const Flags& flags) {
  spdlog::set_default_logger(spdlog::create<LogSink>(name));
  if (flags.log_format == "json") spdlog::set_formatter(std::make_unique<JsonLogFormatter>());
}

// Until it is stopped or refused. After any other trouble it leaves, and joins as another node; later each time.
Result<ExitCode> RunTransient(const Flags& flags) {
  constexpr std::chrono::seconds kFirstPause{2};
  constexpr std::chrono::seconds kLongestPause{600};
  const TransientNode::Options options{flags.pool, {flags.address, flags.port}, flags.data_dir, flags.resources};
  const Interruption interruption;
  LogAs("transient", flags);
  for (std::chrono::seconds pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    Result<std::unique_ptr<TransientNode>> node = TransientNode::Join(options, interruption.token());
    if (!node && interruption.token().stop_requested()) return ExitCode::kOk;
    if (!node) return std::unexpected(node.error());
    const Deadline proved = After(kLongestPause);
    Result<> state;
    while ((state = (*node)->Check()) && Sleep(std::chrono::seconds(1), interruption.token())) malloc_trim(0);
    if (!state && state.error().kind == ErrorKind::kBadInput) return std::unexpected(state.error());
    if (Passed(proved)) pause = kFirstPause;
    if (state) spdlog::info("stopping");
    if (!state) spdlog::warn("leaving, to join again in {} s: {}", pause.count(), state.error().message);
    node->reset();
    if (!Sleep(pause, interruption.token())) return ExitCode::kOk;
  }
}

Result<ExitCode> RunNode(const Flags& flags) {
  SetGivingUpOnThreads(nullptr);
  if (!flags.pool.empty()) return RunTransient(flags);
  if (flags.config_file.empty()) return Fail(ErrorKind::kBadInput, "--config is required, unless you give --transient");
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
  LogAs(ToString(config.id), flags);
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
  CLI::Option* config =
      command.add_option("--config", flags->config_file, "A node.toml, as written by `tine cluster init`")
          ->type_name("FILE");
  CLI::Option* transient =
      command.add_option("--transient", flags->pool, "Only compute, as a node of a pool from `tine cluster add-pool`")
          ->type_name("DIR");
  command.add_option("--address", flags->address, "Where others reach it; by default, the one that reaches them")
      ->type_name("HOST");
  command.add_option("--port", flags->port, "By default, that of the cluster's first node")
      ->check(CLI::Range(1, 65535));
  command.add_option("--data-dir", flags->data_dir, "It spills into a folder there, and deletes that as it stops")
      ->type_name("DIR")
      ->capture_default_str();
  AddResourceOptions(command, flags->resources);
  for (const char* name : {"--address", "--port", "--data-dir", "--slots", "--memory"}) {
    command.get_option(name)->needs(transient);
  }
  // It lets a cluster of one or two nodes begin; there is no gain to measure. It is off because n0 cannot tell a first
  // start from a lost disk, and would deny the runs of a cluster that has since grown. Give it at the first start, or
  // after n0 lost its disk if the cluster never grew. See journal/bugs/L10-emptied-first-node-founds-a-cluster.md.
  command.add_flag("--found", flags->found,
                   "Let n0 of a cluster that never had three nodes start with an empty data folder, and exit");
  // For nodes that serve one command, which needs them to save its run when a batch system signals all of the job.
  // Any other node must obey its service manager. See journal/bugs/L108-a-signal-loses-finished-tests.md.
  command.add_flag("--until-sigint", flags->until_sigint, "Ignore SIGTERM and hang-ups");
  transient->excludes(config, command.get_option("--found"), command.get_option("--until-sigint"));
  command.add_option("--log-format", flags->log_format, "Of what it writes to stderr")
      ->check(CLI::IsMember({"text", "json"}))
      ->envname("TINE_LOG_FORMAT")
      ->capture_default_str();
}

}  // namespace tine
