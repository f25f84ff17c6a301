// `tine cluster revoke`, `quota`, `usage` and `assign`.
#include <iostream>

#include "cluster/catalog/census.h"
#include "runs/run/run_id.h"
#include "tools/cli/command_line.h"
#include "tools/cli/open_service.h"
#include "tools/client/administrator.h"
#include "tools/client/cluster_link.h"
#include "tools/report/json.h"

namespace tine {
namespace {

struct Flags {
  std::string folder;
  std::vector<std::string> users;
  std::uint64_t bytes = 0;
  bool json = false;
  bool keep_jobs = false;
  std::vector<std::string> runs;
  bool unassigned = false;
  std::string old_owner;
  std::string new_owner;
  Groups groups;
};

Result<Administrator> OpenAdministrator(const Flags& flags) {
  return Administrator::Open(ClusterFolder(flags.folder), [](const std::string& line) { std::cerr << line << "\n"; });
}

// The name may be misspelt. But it is no error, since a user's folder need not be kept.
void WarnOfStrangers(const Flags& flags, std::span<const std::string> users) {
  const ClusterFolder folder(flags.folder);
  for (const std::string& user : users) {
    if (user == kAdministrator || folder.FindUser(user)) continue;
    std::cerr << fmt::format("done, but there is no {}; check the name\n", folder.user_folder(user).string());
  }
}

// Whoever had the credential may have submitted them, and its user can no longer stop them.
Result<> CancelJobsOfUsers(const Flags& flags) {
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.folder));
  Result<> all;
  for (const std::string& user : flags.users) {
    const RunService::Listing listing = TRY(service->ListSome({.user = user}));  // With their excerpts.
    for (const RunSummary& run : listing.runs) {
      if (IsFinished(run.status) || run.user != user) continue;
      const Result<> cancelled = service->Cancel(run.id);
      if (!cancelled && cancelled.error().kind != ErrorKind::kNotFound) all = cancelled;
      if (cancelled) std::cerr << fmt::format("{}'s run {} is cancelled\n", run.user, ToString(run.id));
    }
  }
  return all;
}

Result<> Revoke(const Flags& flags) {
  TRY(TRY(OpenAdministrator(flags)).Revoke(flags.users));
  for (const std::string& user : flags.users) {
    std::cerr << fmt::format("{} is shut out; their runs stay, and `tine cluster add-user` lets them in again\n", user);
  }
  WarnOfStrangers(flags, flags.users);
  const Result<> cancelled = flags.keep_jobs ? Result<>() : CancelJobsOfUsers(flags);
  if (cancelled) return {};
  return Fail(ErrorKind::kUnavailable, "their jobs may still be going, so repeat the command: {}",
              cancelled.error().message);
}

Result<> SetQuota(const Flags& flags) {
  TRY(TRY(OpenAdministrator(flags)).SetQuota(flags.users, flags.bytes));
  WarnOfStrangers(flags, flags.users);
  return {};
}

Result<> PrintUsage(const Flags& flags) {
  const ShowUsage::Reply rows = TRY(ClusterLink(TRY(ClientConfig::Load(flags.folder))).Call(ShowUsage()));
  const auto line = [](const auto&... cells) { return fmt::format("{:>8}{:>16}{:>18}{:>18}  {}\n", cells...); };
  std::string table = line("RUNS", "CPU SECONDS", "BYTES", "QUOTA", "USER");
  Json json = Json::array();
  for (const auto& [user, row] : rows) {
    const double seconds = std::chrono::duration<double>(row.cpu_time).count();
    table += line(row.runs, fmt::format("{:.1f}", seconds), row.bytes,
                  row.quota_bytes ? std::to_string(*row.quota_bytes) : "-", user);
    json.push_back({{"user", user},
                    {"runs", row.runs},
                    {"cpu_seconds", seconds},
                    {"bytes", row.bytes},
                    {"quota_bytes", row.quota_bytes ? Json(*row.quota_bytes) : Json()}});
  }
  std::cout << (flags.json ? Dump(json) : table);
  return {};
}

// With those in the bin, which may come out again.
Result<std::vector<RunSummary>> ListEveryRun(RunService& service, ClusterLink& link) {
  std::vector<RunSummary> runs = TRY(service.List());
  for (std::optional<RunId> next = RunId{}; next;) {
    const ListBinFrom::Reply some = TRY(link.Call(ListBinFrom{*next}));
    for (const ListBin::Item& item : some.items) runs.push_back(item.run);
    next = some.next;
  }
  return runs;
}

Result<std::vector<RunSummary>> ChooseRuns(const Flags& flags, ClusterLink& link) {
  if (flags.runs.empty() == (!flags.unassigned && flags.old_owner.empty())) {
    return Fail(ErrorKind::kBadInput, "name the runs, or else choose them with --unassigned or --from");
  }
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.folder));
  std::vector<RunSummary> runs = flags.runs.empty() ? TRY(ListEveryRun(*service, link)) : std::vector<RunSummary>();
  std::erase_if(runs, [&](const RunSummary& run) {
    return (flags.unassigned && run.groups) || (!flags.old_owner.empty() && run.user != flags.old_owner);
  });
  for (const std::string& run : flags.runs) {
    runs.push_back(TRY(service->Describe(TRY(ResolveRun(*service, run)))).Summary());
  }
  return runs;
}

Result<> Assign(const Flags& flags) {
  const ClusterFolder folder(flags.folder);
  ClusterLink link(TRY(ClientConfig::Load(flags.folder)));
  TRY(link.Call(AssignRuns()));  // So that a refusal comes before the listing.
  std::map<std::string, Groups> groups_of;
  std::map<RunId, Ownership> owners;
  for (const RunSummary& run : TRY(ChooseRuns(flags, link))) {
    const std::string& user = flags.new_owner.empty() ? run.user : flags.new_owner;
    if (!groups_of.contains(user)) groups_of[user] = folder.FindUser(user).value_or(User()).groups;
    owners[run.id] = {user, flags.groups.empty() ? groups_of[user] : flags.groups};
  }
  const std::size_t chosen = owners.size();
  std::size_t assigned = 0;
  std::set<NodeId> unaware;
  while (!owners.empty()) {
    AssignRuns some;
    while (!owners.empty() && some.owners.size() < AssignRuns::kMaxRuns) {
      some.owners.insert(owners.extract(owners.begin()));
    }
    const AssignRuns::Reply reply = TRY(link.Call(some));
    assigned += reply.assigned.size();
    unaware.insert(reply.unaware.begin(), reply.unaware.end());
  }
  std::cerr << fmt::format("runs assigned: {}\n", assigned);
  if (!flags.new_owner.empty()) WarnOfStrangers(flags, {&flags.new_owner, 1});
  if (!unaware.empty()) {
    std::cerr << fmt::format("{} did not answer, and will go by the old owners until back in touch with etcd\n",
                             NameNodes(std::vector(unaware.begin(), unaware.end())));
  }
  if (assigned == chosen) return {};
  return Fail(ErrorKind::kAbort, "{} of the runs have not ended; run the command again when they have",
              chosen - assigned);
}

}  // namespace

void AddUserCommands(CommandLine& command_line) {
  CLI::App& group = *command_line.root().get_subcommand("cluster");
  const auto flags = std::make_shared<Flags>();
  const auto add = [&](const char* name, const char* description, Result<> (*act)(const Flags&)) -> CLI::App& {
    CLI::App& command = command_line.Add(group, name, description, [flags, act]() -> Result<ExitCode> {
      TRY(act(*flags));
      return ExitCode::kOk;
    });
    AddClusterOption(command, flags->folder)->required(flags->folder.empty());
    return command;
  };
  const auto of_users = [&](CLI::App& command) -> CLI::App& {
    command.add_option("--user", flags->users, "Whose")->delimiter(',')->type_name("NAME")->required();
    return command;
  };

  of_users(add("revoke", "Shut out every credential that a user has been issued, and cancel their jobs", Revoke))
      .add_flag("--keep-jobs", flags->keep_jobs, "Let their jobs go on, as when they only leave a group");
  CLI::App& quota = of_users(add("quota", "Limit what a user's runs may take on the disks", SetQuota));
  AddSizeOption(quota, "--bytes", flags->bytes, "Of one copy. Past it, new jobs are refused; 0 is no limit")
      ->required();
  add("usage", "Show each user's runs, processor time, bytes and quota", PrintUsage)
      .add_flag("--json", flags->json, "Write JSON");

  CLI::App& assign = add("assign", "Say who owns finished runs, and which groups may read them", Assign);
  assign.add_option("RUN", flags->runs, "Their ids")->type_name("");
  assign.add_flag("--unassigned", flags->unassigned, "Those of earlier releases, which are in no group yet");
  assign.add_option("--from", flags->old_owner, "Those of this user")->type_name("NAME");
  assign.add_option("--user", flags->new_owner, "The new owner; by default, each keeps its own")->type_name("NAME");
  assign.add_option("--group", flags->groups, "By default, those of the owner's latest credential")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("GROUP,...");
}

}  // namespace tine
