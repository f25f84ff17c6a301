// `tine dashboard`.
#include <iostream>

#include "base/process.h"
#include "base/scratch_folder.h"
#include "base/small_file.h"
#include "runs/run/run_id.h"
#include "tools/cli/command_line.h"
#include "tools/cli/coverage_command.h"
#include "tools/cli/open_service.h"
#include "tools/client/interruption.h"
#include "tools/dashboard/gateway.h"
#include "tools/dashboard/inquiries.h"
#include "tools/dashboard/site.h"
#include "tools/dashboard/waveforms.h"

namespace tine {
namespace {

struct Flags {
  std::string cluster;
  std::string run;
  std::uint16_t port = 0;
  bool no_browser = false;
};

bool HasBrowser() {
  return std::ranges::any_of(std::array{"BROWSER", "DISPLAY", "WAYLAND_DISPLAY"}, [](const char* name) {
    const char* value = std::getenv(name);
    return value != nullptr && *value != '\0';
  });
}

// By way of a private file, since any user can read a browser's command line. Returns the file's folder.
Result<ScratchFolder> OpenInBrowser(const std::string& address) {
  std::error_code ignored;
  ScratchFolder folder = TRY(ScratchFolder::In(std::filesystem::temp_directory_path(ignored)));
  const std::string file = folder.path() / "open.html";
  TRY(WriteSmallFile(file, fmt::format(R"(<meta http-equiv="refresh" content="0; url={}">)", address)));
  TRY(Process::Start({.arguments = {"/bin/sh", "-c", R"(exec ${BROWSER:-xdg-open} "$0")", file},
                      .log = "/dev/null",
                      .own_session = true}));
  return folder;
}

// A node serves the page; or, with no cluster, this process does.
Result<HttpHandler> FindPages(const std::string& cluster) {
  if (cluster.empty()) {
    return [site = std::make_shared<Site>()](std::string_view path) {
      const auto service = OpenService("");
      return service ? site->Get(path, {.server = "this host"}, **service) : HttpResponse::For(service.error());
    };
  }
  const auto relay = std::make_shared<NodeRelay>(TRY(ClientConfig::Load(cluster)));
  const auto get = [relay](std::string_view path) -> Result<HttpResponse> {
    Result<HttpResponse> response = relay->Get(path);
    return response ? response : Fail(response.error().kind, "cannot reach the cluster: {}", response.error().message);
  };
  TRY(get("/"));
  return [get](std::string_view path) {
    Result<HttpResponse> response = get(path);
    return response ? *std::move(response) : HttpResponse::For(response.error());
  };
}

Result<ExitCode> Show(const Flags& flags) {
  const HttpHandler pages = TRY(FindPages(flags.cluster));
  const Gateway gateway = TRY(Gateway::Open(flags.port));
  std::string address = gateway.address();
  if (!flags.run.empty()) address += "#run/" + ToString(TRY(ResolveRun(*TRY(OpenService(flags.cluster)), flags.run)));

  const Interruption interruption;
  std::cout << address << '\n' << std::flush;
  std::cerr << "tine: the page is at that address, for you alone, until you press Ctrl-C\n";
  std::optional<ScratchFolder> redirect;
  if (!flags.no_browser && HasBrowser()) redirect.emplace(TRY(OpenInBrowser(address)));
  // No node knows what this user calls the cluster's folder, which the commands on the page need.
  const HttpResponse flag{.content_type = "application/json", .body = Dump(ClusterFlagForAnyShell(flags.cluster))};
  const HttpResponse home{.content_type = "application/json", .body = Dump(TRY(HomeSettingForAnyShell(flags.cluster)))};
  Waveforms waveforms({ThisProgram(), "wave", "--here", "--cluster", flags.cluster}, {});
  Inquiries inquiries({ThisProgram(), "why", "--cluster", flags.cluster});
  const auto serve = [&](std::string_view path) {
    constexpr std::string_view kWave = "/api/wave/";
    if (constexpr std::string_view kWhy = "/api/why/"; path.starts_with(kWhy)) {
      Result<HttpResponse> state = inquiries.Get(path.substr(kWhy.size()));
      return state ? *std::move(state) : HttpResponse::For(state.error());
    }
    if (constexpr std::string_view kCoverage = "/api/coverage/"; path.starts_with(kCoverage)) {
      const Result<Json> view = CoverageView(flags.cluster, path.substr(kCoverage.size()));
      return view ? HttpResponse{.content_type = "application/json", .body = Dump(*view)}
                  : HttpResponse::For(view.error());
    }
    HttpResponse page = path == "/api/cluster-flag" ? flag : path == "/api/home-setting" ? home : pages(path);
    // That was asked each time, so a waveform that is kept here is lost with the right to read its run.
    if (!path.starts_with(kWave) || page.status != HttpResponse().status) return page;
    Result<HttpResponse> waveform = waveforms.Get(path.substr(kWave.size()));
    return waveform ? *std::move(waveform) : HttpResponse::For(waveform.error());
  };
  TRY(gateway.Serve(serve, interruption.token()));
  return ExitCode::kOk;
}

}  // namespace

void AddDashboardCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = command_line.Add(command_line.root(), "dashboard", "Open the web page of the runs and the nodes",
                                       [flags] { return Show(*flags); });
  command.add_option("RUN", flags->run, "Go straight to this run")->type_name("");
  command.add_option("--port", flags->port, "On 127.0.0.1, as for `ssh -L`; by default any free one")->type_name("N");
  command.add_flag("--no-browser", flags->no_browser, "Only print the address");
  AddClusterOption(command, flags->cluster);
}

}  // namespace tine
