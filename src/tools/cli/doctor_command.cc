// `tine doctor`.
#include <algorithm>
#include <iostream>

#include "execute/tool/confinement.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/open_service.h"
#include "tools/client/home.h"
#include "tools/doctor/checks.h"
#include "tools/report/json.h"

namespace tine {
namespace {

using doctor::Finding;
using doctor::Findings;

struct Flags {
  std::string config_file;
  bool json = false;
};

std::string Name(Finding::Verdict verdict) {
  return verdict == Finding::Verdict::kOk ? "ok" : verdict == Finding::Verdict::kWarning ? "warning" : "failed";
}

Result<doctor::Needs> NeedsOf(const std::optional<NodeConfig>& config) {
  config ? KeepNodeFromTools(*config) : KeepFromTools(TRY(Home::DefaultFolder()));
  if (config)
    return doctor::Needs{config->slots,        config->memory_bytes,
                         config->data_dir,
                         /*in_cluster=*/true,  config->cluster.site_etcd.has_value(),
                         config->cluster.tools};
  const NodeResources resources = TRY(NodeResources().OnThisHost());
  return doctor::Needs{.slots = *resources.slots,
                       .memory_bytes = *resources.memory_bytes,
                       .data_dir = TRY(Home::DefaultFolder()),
                       .tools = TRY(ListedTools::FromEnvironment())};
}

void PrintJson(const Findings& findings) {
  Json list = Json::array();
  for (const auto& [check, verdict, found, fix] : findings) {
    list.push_back(
        {{"check", check}, {"verdict", Name(verdict)}, {"found", found}, {"fix", fix.empty() ? Json() : Json(fix)}});
  }
  std::cout << Dump(list);
}

void PrintTable(const Findings& findings) {
  const Console console;
  for (const auto& [check, verdict, found, fix] : findings) {
    const RunStatus colour = verdict == Finding::Verdict::kOk        ? RunStatus::kOk
                             : verdict == Finding::Verdict::kWarning ? RunStatus::kAborted
                                                                     : RunStatus::kFailed;
    const std::string painted = console.Paint(abi::Stream::kStdout, colour, fmt::format("{:<9}", Name(verdict)));
    std::cout << fmt::format("{}{:<13}{}\n", painted, check, found);
    if (!fix.empty()) std::cout << fmt::format("{:22}to fix: {}\n", "", fix);
  }
}

Result<ExitCode> Examine(const Flags& flags) {
  std::optional<NodeConfig> config;
  if (!flags.config_file.empty()) config = TRY(NodeConfig::Load(flags.config_file));
  const doctor::Needs needs = TRY(NeedsOf(config));
  Findings findings;
  for (const Findings& some :
       {doctor::CheckKernel(), doctor::CheckLimits(needs), doctor::CheckDisk(needs), doctor::CheckTools(needs),
        doctor::CheckListedTools(needs), config ? doctor::CheckNodeSetup(*config) : Findings()}) {
    findings.insert(findings.end(), some.begin(), some.end());
  }
  flags.json ? PrintJson(findings) : PrintTable(findings);
  const bool failed = std::ranges::count(findings, Finding::Verdict::kFailed, &Finding::verdict) != 0;
  return failed ? ExitCode::kFailed : ExitCode::kOk;
}

}  // namespace

void AddDoctorCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = command_line.Add(command_line.root(), "doctor", "Check this host, and say how to fix it",
                                       [flags] { return Examine(*flags); });
  command.add_option("--config", flags->config_file, "Check it for that node.toml, with its folder, ports and keys")
      ->type_name("FILE");
  command.add_flag("--json", flags->json, "Write JSON");
}

}  // namespace tine
