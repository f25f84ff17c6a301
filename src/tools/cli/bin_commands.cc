// `tine bin list`, `restore` and `purge`.
#include <fmt/chrono.h>

#include "runs/run/run_id.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/client/cluster_link.h"
#include "tools/report/json.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using abi::Stream::kStdout;
using Items = std::span<const ListBin::Item>;

struct Flags {
  std::string cluster;
  std::vector<std::string> runs;
  bool all = false;
  bool json = false;
};

const char* ReasonOf(const ListBin::Item& item) { return item.binned.expired ? "expired" : "removed"; }

Json ToJson(Items items) {
  const auto text = [](std::chrono::milliseconds time) { return fmt::format("{:%FT%TZ}", fmt::gmtime(time / 1s)); };
  Json list = Json::array();
  for (const ListBin::Item& item : items) {
    Json& json = list.emplace_back(RunJson(item.run));
    json["reason"] = ReasonOf(item);
    json["binned_at"] = text(item.binned.time);
    json["purge_at"] = item.purge_time ? Json(text(*item.purge_time)) : Json();
    json["bytes"] = item.bytes;
  }
  return list;
}

std::string Table(Items items) {
  const auto row = [](const auto&... cells) {
    return fmt::format("{:15}  {:8}  {:7}  {:16}  {:16}  {:>10}  {:10}  {}\n", cells...);
  };
  const auto when = [](std::chrono::milliseconds time) { return fmt::format("{:%F %R}", fmt::localtime(time / 1s)); };
  std::string text = row("RUN", "STATUS", "WHY", "SINCE", "UNTIL", "MIB", "USER", "NAME");
  for (const ListBin::Item& item : items) {
    text += row(ToString(item.run.id), ToString(item.run.status), ReasonOf(item), when(item.binned.time),
                item.purge_time ? when(*item.purge_time) : "purged",
                fmt::format("{:.1f}", static_cast<double>(item.bytes) / (1 << 20)), OneLine(item.run.user),
                OneLine(item.run.name));
  }
  return text;
}

std::vector<SeenRun> RunsOf(Items items) {
  std::vector<SeenRun> runs;
  for (const ListBin::Item& item : items) runs.push_back({item.run.id, item.restore_time});
  return runs;
}

std::vector<RunId> IdsOf(std::span<const SeenRun> runs) {
  std::vector<RunId> ids;
  for (const SeenRun& run : runs) ids.push_back(run.id);
  return ids;
}

// Fails, before anything is done, unless each name is that of a run in the bin.
Result<std::vector<SeenRun>> Chosen(const Flags& flags, const std::vector<SeenRun>& binned) {
  if (flags.all) return binned;
  std::vector<SeenRun> chosen;
  for (const std::string& name : flags.runs) {
    const Result<RunId> run = FindRunId(name, IdsOf(binned));
    if (!run && run.error().kind == ErrorKind::kNotFound) {
      return Fail(ErrorKind::kNotFound, "there is no run '{}' in the bin; see `tine bin list`", name);
    }
    chosen.push_back(*std::ranges::find(binned, TRY(run), &SeenRun::id));
  }
  return chosen;
}

// With --json, `tine bin restore` and `purge` print the runs that they acted on.
void PrintDone(std::span<const RunId> runs, const Flags& flags, const char* verb, Console& console) {
  Json list = Json::array();
  for (const RunId run : runs) list.push_back(ToString(run));
  if (flags.json) console.Print(kStdout, Dump({{verb, list}}));
  console.Say(fmt::format("tine: {} {} run{}", verb, runs.size(), runs.size() == 1 ? "" : "s"));
}

Result<> List(ClusterLink& /*link*/, const Flags& flags, Items items, Console& console) {
  console.Print(kStdout, flags.json ? Dump(ToJson(items), 2) : Table(items));
  return {};
}

Result<> Restore(ClusterLink& link, const Flags& flags, Items items, Console& console) {
  std::vector<SeenRun> candidates = RunsOf(items);
  // A restore that failed may have reached etcd and not the holders, so it can be repeated by the run's full id.
  for (const std::string& name : flags.runs) {
    const std::optional<RunId> run = ParseRunId(name);
    if (!run || std::ranges::count(candidates, *run, &SeenRun::id) > 0) continue;
    const Result<RunEntry> entry = link.Call(FindRun{*run});
    if (!entry && entry.error().kind != ErrorKind::kNotFound) return std::unexpected(entry.error());
    if (entry && entry->has_been_restored()) candidates.push_back(SeenRun::Of(*entry));
  }
  const std::vector<SeenRun> runs = TRY(Chosen(flags, candidates));
  for (const SeenRun& run : runs) TRY(link.Call(RestoreRun{run}));
  PrintDone(IdsOf(runs), flags, "restored", console);
  return {};
}

// It names each run, so that --all never takes one that arrived after the listing.
Result<> Purge(ClusterLink& link, const Flags& flags, Items items, Console& console) {
  const std::vector<SeenRun> runs = TRY(Chosen(flags, RunsOf(items)));
  std::vector<RunId> purged;
  for (std::span<const SeenRun> rest = runs; !rest.empty();) {
    const std::span<const SeenRun> some = rest.first(std::min(rest.size(), PurgeRuns::kMaxRuns));
    std::ranges::copy(TRY(link.Call(PurgeRuns{{some.begin(), some.end()}})), std::back_inserter(purged));
    rest = rest.subspan(some.size());
  }
  PrintDone(purged, flags, "purged", console);
  return {};
}

Result<ExitCode> Run(decltype(&List) act, const Flags& flags) {
  if (flags.cluster.empty()) {
    return Fail(ErrorKind::kBadInput, "only a cluster has a bin; give --cluster DIR. Without one, `tine rm` is final");
  }
  ClusterLink link(TRY(ClientConfig::Load(flags.cluster)));
  ListBin::Reply items;
  for (std::optional<RunId> next = RunId{}; next;) {
    ListBinFrom::Reply some = TRY(link.Call(ListBinFrom{*next}));
    std::ranges::move(some.items, std::back_inserter(items));
    next = some.next;
  }
  std::ranges::sort(items, {}, [](const ListBin::Item& item) { return std::pair(item.binned.time, item.run.id); });
  Console console;
  TRY(act(link, flags, items, console));
  TRY(console.status());
  return ExitCode::kOk;
}

}  // namespace

void AddBinCommands(CommandLine& command_line) {
  CLI::App& group = *command_line.root().add_subcommand(
      "bin", "List, restore or purge a cluster's removed and expired runs; for its administrator");
  group.require_subcommand(1);
  const auto flags = std::make_shared<Flags>();
  const auto add = [&](const char* name, const char* description, decltype(&List) act) -> CLI::App& {
    CLI::App& command = command_line.Add(group, name, description, [flags, act] { return Run(act, *flags); });
    AddClusterOption(command, flags->cluster);
    command.add_flag("--json", flags->json, "Write JSON");
    return command;
  };
  const auto of_runs = [&](CLI::App& command) {
    CLI::App& which = *command.add_option_group("Which");
    which.add_option("RUN", flags->runs, "Ids from `tine bin list`, or enough of the start of each");
    which.add_flag("--all", flags->all, "Every run in the bin");
    which.require_option(1);
  };
  add("list", "List the runs in the bin, and when each will be purged", List);
  of_runs(add("restore", "Bring runs back as they were", Restore));
  of_runs(add("purge", "Delete runs for good, and free all that only they need", Purge));
}

}  // namespace tine
