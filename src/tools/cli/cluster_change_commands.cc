// `tine cluster add`, `drain`, `resume`, `remove`, `replace`, `retain`, `tools` and `finish-upgrade`.
#include <fmt/ranges.h>
#include <unistd.h>

#include <iostream>
#include <sstream>

#include "base/small_file.h"
#include "cluster/config/local_cluster.h"
#include "cluster/config/node_process.h"
#include "cluster/config/plan.h"
#include "tools/cli/command_line.h"
#include "tools/client/administrator.h"
#include "tools/report/json.h"

namespace tine {
namespace {

using Days = std::chrono::duration<double, std::chrono::days::period>;

struct Flags {
  std::string folder;
  std::vector<std::string> names;  // Of nodes.
  bool force = false;
  std::optional<unsigned> new_nodes;
  std::vector<std::string> hosts;
  std::vector<std::string> racks;
  std::string data_dir;
  NodeResources resources;
  std::optional<double> days;
  std::optional<double> not_ok_days;
  std::optional<double> bin_days;
  std::optional<std::string> tools;
  std::optional<double> files_days;
  bool json = false;
};

// One command.
class Change {
 public:
  Change(const Flags& flags, Administrator administrator, std::vector<NodeId> nodes)
      : flags_(flags), folder_(flags.folder), administrator_(std::move(administrator)), nodes_(std::move(nodes)) {}

  Result<> Add() {
    const std::vector<NodeId> added = TRY(AddNodes(flags_.new_nodes.value_or(std::max<std::size_t>(racks_.size(), 1))));
    const std::vector<NodeId> all = cluster().AllNodes();
    if (ClusterConfig trial = cluster(); MoveSeatToEmptierRack(trial, {all.begin(), all.end()}))
      TRY(administrator_.AwaitReady(added));
    return administrator_.SeatEtcd();
  }

  Result<> Drain() {
    TRY(administrator_.Drain(nodes_));
    TRY(administrator_.AwaitIdle(nodes_));
    std::cerr << "drained; stop what you like, and afterwards use `tine cluster resume` or `remove`\n";
    return {};
  }

  Result<> Resume() { return administrator_.Resume(nodes_); }

  Result<> Remove() {
    const std::vector<NodeId> heard = flags_.force ? TRY(administrator_.RemoveUnheard(nodes_)) : nodes_;
    for (const NodeId node : nodes_) {
      if (std::ranges::count(heard, node) == 0) SayRemoved(node);
    }
    if (!heard.empty()) {
      TRY(administrator_.Drain(heard));
      if (!flags_.force) TRY(administrator_.AwaitIdle(heard));
      TRY(administrator_.Remove(heard));
    }
    for (const NodeId node : heard) SayRemoved(node);
    if (LacksNodes(cluster())) std::cerr << "no job is taken until there are three nodes; use `tine cluster add`\n";
    return administrator_.SeatEtcd();
  }

  Result<> Replace() {
    TRY(CheckHostsCanReplace());
    const auto has_rack = [&](NodeId node) { return cluster().racks.contains(node); };
    if (racks_.empty() && std::ranges::all_of(nodes_, has_rack)) {
      for (const NodeId node : nodes_) racks_.push_back(cluster().rack(node));
    }
    TRY(administrator_.AwaitReady(TRY(AddNodes(nodes_.size()))));
    TRY(Remove());
    for (const NodeId node : nodes_) unlink(SuccessorsFile(node).c_str());
    return {};
  }

  Result<> Retain() {
    const auto seconds = [](double days) { return std::chrono::ceil<std::chrono::seconds>(Days(days)); };
    const RetentionChange change{flags_.days.transform(seconds), flags_.not_ok_days.transform(seconds),
                                 flags_.bin_days.transform(seconds), flags_.files_days.transform(seconds)};
    const Retention retention = TRY(administrator_.Retain(change));
    const double ok = Days(retention.ok).count();
    const double not_ok = Days(retention.not_ok).count();
    const double bin = Days(retention.bin).count();
    const double files = Days(retention.files).count();
    const auto in_words = [](double days) { return days == 0 ? "ever" : fmt::format("{:g} days", days); };
    std::cout << (flags_.json ? Dump({{"days", ok}, {"not_ok_days", not_ok}, {"bin_days", bin}, {"files_days", files}})
                              : fmt::format("ok runs are kept for {}, and others for {}; the bin keeps a run for {}\n",
                                            in_words(ok), in_words(not_ok), in_words(bin)));
    if (!flags_.json && files != 0) {
      std::cout << fmt::format("passing tests' files are kept for {}, and then made again when asked for\n",
                               in_words(files));
    }
    return {};
  }

  Result<> Tools() {
    if (flags_.tools) TRY(administrator_.ListTools(TRY(ListedTools::Parse(*flags_.tools))));
    std::cout << cluster().tools.ToString() << '\n';
    return {};
  }

  Result<> FinishUpgrade() {
    using enum Administrator::IfNodeIsSilent;
    TRY(administrator_.FinishUpgrade(flags_.force ? kGoOn : kRefuse));
    std::cout << fmt::format("the cluster is at level {}\n", std::to_underlying(cluster().level));
    return {};
  }

 private:
  const ClusterConfig& cluster() const { return administrator_.cluster(); }

  void SayRemoved(NodeId node) const {
    if (flags_.force) {
      std::cerr
          << ToString(node)
          << " is removed; keep its data if that turns up: it may have the last copy of a run, for `tine import`\n";
      return;
    }
    std::cerr << fmt::format("{} is removed; its data, and {}, can be deleted\n", ToString(node),
                             folder_.node_folder(node).string());
  }

  // Or the cluster would shrink.
  Result<> CheckHostsCanReplace() const {
    if (flags_.hosts.empty()) return {};
    std::set<HostPort> addresses;
    for (const std::string& host : flags_.hosts) addresses.insert(TRY(HostPort::Parse(host, cluster().nodes[0].port)));
    for (const NodeId node : nodes_) {
      if (!addresses.contains(cluster().address(node))) continue;
      return Fail(ErrorKind::kBadInput,
                  "{1} is the address of {0} itself; start {0} again there, with an empty data folder if need be, or "
                  "give another port, or `remove` it and then `add`",
                  ToString(node), cluster().address(node).ToString());
    }
    if (addresses.size() >= std::set(nodes_.begin(), nodes_.end()).size()) return NoteSuccessors(addresses);
    return Fail(ErrorKind::kBadInput, "give a host or port of its own for each node that is replaced, or use `remove`");
  }

  // The addresses that a `replace` of that node has set out to add, one on each line.
  std::filesystem::path SuccessorsFile(NodeId node) const { return folder_.path() / ("replacing-" + ToString(node)); }

  // An address may have a node already only if this command added it, and was interrupted.
  Result<> NoteSuccessors(const std::set<HostPort>& addresses) const {
    std::set<std::string> noted;
    for (const NodeId node : nodes_) {
      const Result<std::string> text = ReadSmallFile(SuccessorsFile(node));
      if (!text && text.error().kind == ErrorKind::kNotFound) continue;
      std::istringstream lines(TRY(text));
      for (std::string line; std::getline(lines, line);) noted.insert(line);
    }
    for (const NodeId node : cluster().AllNodes()) {
      const HostPort& address = cluster().address(node);
      if (!addresses.contains(address) || noted.contains(address.ToString())) continue;
      return Fail(ErrorKind::kBadInput,
                  "{} is the address of {}, which is in the cluster already; give a new host or port, or use `remove` "
                  "if no node is to be added",
                  address.ToString(), ToString(node));
    }
    for (const HostPort& address : addresses) noted.insert(address.ToString());
    const std::string text = fmt::format("{}\n", fmt::join(noted, "\n"));
    for (const NodeId node : nodes_) TRY(WriteSyncedFile(SuccessorsFile(node), text));
    return {};
  }

  // On the --hosts; or else `count` of them here. Prints their ids.
  Result<std::vector<NodeId>> AddNodes(unsigned count) {
    std::vector<NodeId> added = TRY(flags_.hosts.empty() ? AddHere(count) : AddOnHosts());
    for (const NodeId node : added) std::cout << ToString(node) << '\n' << std::flush;
    return added;
  }

  Result<std::vector<NodeId>> AddHere(unsigned count) {
    const NodeId model = cluster().AllNodes().front();
    if (!FindNodeProcess(folder_, model)) {
      return Fail(ErrorKind::kBadInput, "the cluster was not started here by `tine cluster up`; give --hosts");
    }
    const NodeConfig like = TRY(NodeConfig::Load(folder_.node_file(model)));
    const NodeResources resources{flags_.resources.slots.value_or(like.slots),
                                  flags_.resources.memory_bytes.value_or(like.memory_bytes)};
    const auto free_addresses = [&](const ClusterConfig& latest) { return FreeLocalAddresses(latest, count); };
    std::vector<NodeId> added = TRY(administrator_.Add(free_addresses, racks_, resources, flags_.data_dir));
    for (const NodeId node : added) TRY(RestartLocalNode(folder_.path(), node));
    return added;
  }

  Result<std::vector<NodeId>> AddOnHosts() {
    std::vector<HostPort> addresses;
    for (const std::string& host : flags_.hosts) {
      addresses.push_back(TRY(HostPort::Parse(host, cluster().nodes[0].port)));
    }
    const auto given = [&](const ClusterConfig& /*latest*/) { return addresses; };
    const std::size_t known = cluster().nodes.size();
    std::vector<NodeId> added = TRY(administrator_.Add(given, racks_, flags_.resources, flags_.data_dir));
    for (const NodeId node : added) {
      if (std::to_underlying(node) < known)
        std::cerr << ToString(node) << " is in the cluster already; if it has never run, ";
      std::cerr << fmt::format("copy {} to {}, and there run `tine node --config FOLDER/node.toml`\n",
                               folder_.node_folder(node).string(), cluster().address(node).host);
    }
    return added;
  }

  const Flags& flags_;
  const ClusterFolder folder_;
  Administrator administrator_;
  const std::vector<NodeId> nodes_;
  std::vector<std::string> racks_ = flags_.racks;  // Of the new nodes.
};

Result<ExitCode> Make(Result<> (Change::*act)(), const Flags& flags) {
  Administrator administrator =
      TRY(Administrator::Open(ClusterFolder(flags.folder), [](const std::string& line) { std::cerr << line << "\n"; }));
  std::vector<NodeId> nodes;
  for (const std::string& name : flags.names) {
    const NodeId node = TRY(ParseNodeName(name));
    // A removal that was interrupted has yet to move that seat.
    if (act == &Change::Remove && !administrator.cluster().CheckHas(node) &&
        administrator.cluster().EtcdPosition(node)) {
      continue;
    }
    TRY(administrator.cluster().CheckHas(nodes.emplace_back(node)));
  }
  TRY((Change(flags, std::move(administrator), std::move(nodes)).*act)());
  return ExitCode::kOk;
}

void AddRetentionOptions(CLI::App& command, Flags& flags) {
  const CLI::Range range(0.0, Days(Retention::kLongest).count());
  command.add_option("--days", flags.days, "After the end of a run that was ok; 0 is for ever")->check(range);
  command.add_option("--not-ok-days", flags.not_ok_days, "After the end of any other run; 0 is for ever")->check(range);
  command.add_option("--bin-days", flags.bin_days, "In the bin, once removed or expired; 0 is for ever")->check(range);
  command
      .add_option("--files-days", flags.files_days,
                  "For passing tests' files, which are then made again when asked for; 0 is for ever")
      ->check(range);
  command.add_flag("--json", flags.json, "Write JSON");
}

CLI::Option* AddNewNodeOptions(CLI::App& command, Flags& flags) {
  AddResourceOptions(command, flags.resources);
  command.add_option("--racks", flags.racks, "The rack of each new node, in order")
      ->delimiter(',')
      ->type_name("RACK,...");
  command.add_option("--data-dir", flags.data_dir, "As for `init`; by default, what the newest node was given")
      ->type_name("DIR");
  return command.add_option("--hosts", flags.hosts, "One for each new node, unless the cluster is local")
      ->delimiter(',')
      ->type_name("HOST[:PORT],...");
}

}  // namespace

void AddClusterChangeCommands(CommandLine& command_line) {
  CLI::App& group = *command_line.root().get_subcommand("cluster");
  const auto flags = std::make_shared<Flags>();
  const auto add = [&](const char* name, const char* description, Result<> (Change::*act)()) -> CLI::App& {
    CLI::App& command = command_line.Add(group, name, description, [flags, act] { return Make(act, *flags); });
    AddClusterOption(command, flags->folder)->required(flags->folder.empty());
    return command;
  };
  const auto of_nodes = [&](CLI::App& command) -> CLI::App& {
    command.add_option("--node", flags->names, "Which, such as n3")->delimiter(',')->type_name("ID,...")->required();
    return command;
  };

  CLI::App& more = add("add", "Add nodes to a running cluster, and print their ids", &Change::Add);
  AddNodesOption(more, flags->new_nodes, "How many, for a local cluster; by default one")
      ->excludes(AddNewNodeOptions(more, *flags));
  of_nodes(add("drain", "Move nodes' runs, copies and members of etcd elsewhere, and wait for that", &Change::Drain));
  of_nodes(add("resume", "Let drained nodes work again", &Change::Resume));
  // --force ends a removal that would wait for a dead node; there is no gain to measure. It is off because that node
  // may have the last copy of a run, which is then lost. Give it only for a node that is gone for good. See
  // journal/bugs/H19-changes-that-never-end.md.
  of_nodes(add("remove", "Drain nodes, living or dead, and shut them out for good", &Change::Remove))
      .add_flag("--force", flags->force, "Do not wait for their runs and copies");
  AddNewNodeOptions(of_nodes(add("replace", "Add nodes, wait for them, and remove others", &Change::Replace)), *flags);
  AddRetentionOptions(add("retain", "Show or set for how long finished runs are kept", &Change::Retain), *flags);
  add("tools", "Show or set the programs that tasks may start", &Change::Tools)
      .add_option("--set", flags->tools, "Names on the nodes' PATH, or absolute paths; or `none`. At first it is z3")
      ->type_name("TOOL,...");
  // --force lets an upgrade end while some node is down; there is no gain to measure. It is off because such a node, if
  // it has the earlier release, is then shut out until it is upgraded. Give it when those nodes are known to be down.
  // See journal/formats-that-evolve.md.
  add("finish-upgrade", "Use all that this release can do; no node can go back afterwards", &Change::FinishUpgrade)
      .add_flag("--force", flags->force,
                "Even if some nodes do not answer, or transient ones are of the earlier release");
}

}  // namespace tine
