#include "tools/cli/open_service.h"

#include <atomic>

#include "base/mutex.h"
#include "base/quoted.h"
#include "base/worker_pool.h"
#include "execute/tool/confinement.h"
#include "runs/run/run_id.h"
#include "tools/cli/console.h"
#include "tools/client/cluster_service.h"
#include "tools/client/home.h"
#include "tools/client/shared_home.h"
#include "tools/client/standalone_service.h"
#include "tools/replay/remaker.h"
#include "tools/report/morning.h"

namespace tine {
namespace {

std::string ForShell(const std::string& word) {
  const auto is_plain = [](unsigned char c) { return std::isalnum(c) != 0 || std::strchr("/._-", c) != nullptr; };
  if (std::ranges::all_of(word, is_plain)) return word;
  std::string quoted = "'";
  for (const char c : word) quoted += c == '\'' ? "'\\''" : std::string(1, c);
  return quoted + "'";
}

// A command's readers share one for each run, so that no test is run twice and the host's cores are counted once.
class Remakers {
 public:
  explicit Remakers(std::string cluster_folder) : cluster_folder_(std::move(cluster_folder)) {}

  Result<std::shared_ptr<BlobSource>> Open(RunId run) {
    const MutexLock lock(mutex_);
    if (std::shared_ptr<BlobSource> open = open_[run].lock()) return open;
    Console().Say(fmt::format(
        "tine: the files of run {}'s passing tests have expired, so this host runs those that are needed again",
        ToString(run)));
    std::shared_ptr<BlobSource> opened = TRY(OpenRemakerOnThisHost(TRY(ConnectToCluster(cluster_folder_)), run));
    open_[run] = opened;
    return opened;
  }

 private:
  const std::string cluster_folder_;
  Mutex mutex_;
  std::map<RunId, std::weak_ptr<BlobSource>> open_ GUARDED_BY(mutex_);
};

}  // namespace

void KeepNodeFromTools(const NodeConfig& node) {
  KeepFromTools(node.data_dir);
  KeepFromTools(node.credentials);
  if (node.cluster.site_etcd) KeepFromTools(node.cluster.site_etcd->key_file);
}

Result<std::unique_ptr<RunService>> OpenService(const std::string& cluster_folder, const NodeResources& limits) {
  KeepFromTools(Home::DefaultFolder().value_or(""));
  if (!cluster_folder.empty()) {
    KeepFromTools(std::filesystem::path(cluster_folder) / kCredentialsFolder);
    return ConnectToCluster(cluster_folder,
                            std::bind_front(&Remakers::Open, std::make_shared<Remakers>(cluster_folder)));
  }
  TRY(limits.OnThisHost());
  TRY(ListedTools::FromEnvironment());
  return OpenStandalone(TRY(Home::DefaultFolder()), limits);
}

void ForEachWithService(RunService& service, const std::string& cluster_folder, std::size_t count,
                        std::size_t per_thread, const std::function<void(RunService&, std::size_t)>& work) {
  const std::size_t threads = std::clamp<std::size_t>(count / per_thread, 1, 16);
  std::atomic<std::size_t> next = 0;
  ForEachInParallel(threads, threads, [&](std::size_t thread) {
    const Result<std::unique_ptr<RunService>> own = thread == 0 ? nullptr : OpenService(cluster_folder);
    if (!own) return;
    for (std::size_t i = next++; i < count; i = next++) work(thread == 0 ? service : **own, i);
  });
}

std::string ClusterFlag(const std::string& cluster_folder) {
  const char* usual = std::getenv("TINE_CLUSTER");
  return cluster_folder == (usual == nullptr ? "" : usual) ? "" : " --cluster " + ForShell(cluster_folder);
}

std::string ClusterFlagForAnyShell(const std::string& cluster_folder) {
  if (cluster_folder.empty()) return " --cluster ''";
  std::error_code error;
  const std::filesystem::path whole = std::filesystem::absolute(cluster_folder, error);
  return " --cluster " + ForShell(error ? cluster_folder : whole.native());
}

Result<std::string> HomeSettingForAnyShell(const std::string& cluster_folder) {
  if (!cluster_folder.empty() || std::getenv("TINE_HOME") == nullptr) return "";
  std::error_code error;
  const std::filesystem::path home = std::filesystem::absolute(TRY(Home::DefaultFolder()), error);
  if (error) return Fail(ErrorKind::kBadInput, "cannot tell where TINE_HOME is: {}", error.message());
  return "TINE_HOME=" + ForShell(home) + " ";
}

Result<RunId> ResolveRun(RunService& service, const std::string& text) {
  const std::vector<OtherHome> other_homes = OtherHomes();
  // A whole id needs no list, which a cluster that has lost its quorum could not give.
  if (const std::optional<RunId> whole = ParseRunId(text); whole && text.size() >= kRunIdDigits) {
    if (other_homes.empty()) return *whole;
    const Result<RunSummary> here = service.Summarise(*whole);
    if (!here && here.error().kind == ErrorKind::kNotFound) TRY(CheckIsInNone(other_homes, text));
    return *whole;
  }
  const std::vector<RunSummary> runs = TRY(service.ListSome({.id_prefix = text})).runs;
  std::vector<RunId> ids;
  std::ranges::transform(runs, std::back_inserter(ids), &RunSummary::id);
  const Result<RunId> found = FindRunId(text, ids);
  if (found || found.error().kind != ErrorKind::kNotFound) return found;
  TRY(CheckIsInNone(other_homes, text));
  // A list does not say whether runs may have been lost. What the service says of an id that no run has does.
  const Result<Manifest> none = service.Describe(RunId{});
  if (none || none.error().kind == ErrorKind::kNotFound) return found;
  if (none.error().kind != ErrorKind::kAbort) return std::unexpected(none.error());
  return Fail(ErrorKind::kAbort,
              "the cluster cannot tell whether there was a run '{}': no node keeps it, but some runs were lost", text);
}

Result<std::vector<RunSummary>> ResolveNight(RunService& service, const std::string& night) {
  std::vector<RunSummary> runs =
      RunFilter{.night = night, .drops_copies = true}.Apply(TRY(service.ListSome({.night = night})).runs);
  if (!runs.empty()) return runs;
  return Fail(ErrorKind::kNotFound, "no run was submitted with --night {}; `tine ls` shows each run's", Quoted(night));
}

}  // namespace tine
