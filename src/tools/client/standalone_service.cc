#include "tools/client/standalone_service.h"

#include "base/threads.h"

#include <fcntl.h>
#include <unistd.h>

#include <future>
#include <set>

#include "runs/run/outputs.h"
#include "runs/run/run_id.h"
#include "tools/client/cluster_service.h"
#include "tools/client/hosted_run.h"
#include "tools/client/interruption.h"
#include "tools/client/local_world.h"
#include "tools/client/orphaned_run.h"
#include "tools/client/test_requests.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kPollInterval = 20ms;
constexpr auto kShowInterval = 100ms;
constexpr auto kCancelPatience = 30s;
constexpr auto kTestLogsPatience = 30s;

// Leaves the terminal, and every descriptor but `kept`: whoever started us may be waiting for a pipe to close.
void LeaveCaller(int kept) {
  setsid();
  const int null = open("/dev/null", O_RDWR);
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null, standard);
  close_range(STDERR_FILENO + 1, kept - 1, 0);
  close_range(kept + 1, ~0U, 0);
}

Result<> AwaitEndOfHost(const HostFile& host_file, RunId run) {
  for (const auto deadline = Clock::now() + kCancelPatience; host_file.host_is_alive();) {
    if (Clock::now() > deadline) {
      return Fail(ErrorKind::kUnavailable, "the process that hosts run {} does not answer; resume it or kill it",
                  ToString(run));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

class StandaloneService : public RunService {
 public:
  StandaloneService(std::unique_ptr<Home> home, const NodeResources& limits)
      : home_(std::move(home)), limits_(limits) {}

  Result<> Store(const RunSpec& /*spec*/, const FileRef& file, BlobSource& source) override {
    if (!TRY(vault().HasFile(file))) home_->NoteGarbage();  // If we are killed before a manifest pins it.
    return vault().CopyAndMendFile(file, source);
  }

  // To enter a file in the vault's index costs far more than to copy a small one, so those are entered together.
  Result<> StoreAll(const RunSpec& spec, std::span<const FileRef> files, BlobSource& source) override {
    const std::vector<FileRef> lacking = TRY(vault().Lacking(files));
    if (!lacking.empty()) home_->NoteGarbage();
    for (const FileRef& file : lacking) {
      if (file.chunk_count() == 1) TRY(vault().Put(TRY(FileReader(source, file).ReadAll())));
    }
    const std::vector<FileRef> rest = TRY(vault().Lacking(lacking));
    const std::set<FileRef> to_copy(rest.begin(), rest.end());
    for (const FileRef& file : files) {
      if (to_copy.contains(file) || !TRY(vault().ReadBack(file))) TRY(Store(spec, file, source));
    }
    return {};
  }

  Result<RunId> Submit(RunId run, const RunSpec& spec) override {
    if (spec.verify) {
      return Fail(ErrorKind::kBadInput,
                  "--verify needs other nodes to replay on; use a cluster, or `tine run --nodes 2`");
    }
    while (TRY(IsTaken(run))) run = NewId();
    HostFile host_file = TRY(HostFile::Create(*home_, run));
    TRY(vault().SaveManifest({.id = run,
                              .epoch = Epoch{1},
                              .spec = spec,
                              .record = {.status = RunStatus::kRunning},
                              .input_log = spec.given_log.value_or(FileRef())}));
    if (spec.attended) {
      to_host_.emplace(run, std::move(host_file));
    } else {
      TRY(Detach(run, std::move(host_file)));
    }
    return run;
  }

  Result<> Import(const Manifest& manifest, BlobSource& source, RunId /*original*/) override {
    TRY(StoreAll(manifest.spec, manifest.Files(), source));
    Manifest finished = manifest;
    finished.unfinished.reset();
    return vault().SaveManifest(finished);
  }

  Result<Manifest> Wait(RunId run, const Watcher& watcher) override {
    std::future<Result<>> hosting;
    if (auto ours = to_host_.extract(run)) {
      hosting = StartAsync([this, run, &watcher, host_file = std::move(ours.mapped())]() mutable {
        return Host(run, std::move(host_file), *watcher.world, watcher.stop, watcher.mirrors);
      });
    }
    const std::optional<HostFile> host_file = TRY(HostFile::Find(*home_, run));
    TextPosition shown;
    while (host_file && host_file->host_is_alive()) {
      if (hosting.valid()) {
        if (hosting.wait_for(kShowInterval) == std::future_status::ready) break;
      } else if (watcher.stop.stop_requested()) {
        return Fail(ErrorKind::kCancelled, "interrupted");
      } else {
        std::this_thread::sleep_for(kPollInterval);
      }
      if (watcher.on_progress) watcher.on_progress(host_file->progress());
      // The client takes whatever this misses from the final record.
      if (watcher.on_text) std::ignore = ShowText(run, watcher, shown);
    }
    if (hosting.valid()) TRY(hosting.get());
    return Describe(run);
  }

  Result<Manifest> Describe(RunId run) override {
    // In this order: a host saves the run's end before it lets go.
    const std::optional<HostFile> host_file = TRY(HostFile::Find(*home_, run));
    if (!host_file) return EndOrphanedRun(*home_, run);
    Manifest manifest = TRY(vault().LoadManifest(run));
    if (manifest.unfinished && IsFinished(manifest.record.status)) return EndOrphanedRun(*home_, run);
    if (manifest.unfinished && !manifest.unfinished->nodes_folder.empty()) return DescribeOnNodes(manifest, *host_file);
    manifest.unfinished.reset();
    return manifest;
  }

  Result<std::optional<TestLogs>> FetchTestLogs(const Manifest& manifest, std::uint32_t number) override {
    if (RunService* nodes = NodesOf(manifest)) return nodes->FetchTestLogs(manifest, number);
    const std::optional<HostFile> host_file = TRY(HostFile::Find(*home_, manifest.id));
    const HostFile::LogsRequest request{std::to_underlying(NewRunId()), number};
    for (const auto deadline = Clock::now() + kTestLogsPatience;
         host_file && host_file->host_is_alive() && Clock::now() < deadline;) {
      TRY(host_file->RequestLogs(request));
      std::this_thread::sleep_for(kPollInterval);
      const HostFile::LogsReply reply = host_file->logs_reply();
      if (reply.request != request) continue;
      if (!reply.error.empty()) return Fail(ErrorKind::kUnavailable, "cannot show that test's text: {}", reply.error);
      return reply.logs;
    }
    return Fail(ErrorKind::kUnavailable, "the process that hosts run {} does not answer; resume it, or try again",
                ToString(manifest.id));
  }

  Result<TestReply> AskOfTest(const Manifest& manifest, const TestRequest& request) override {
    if (RunService* nodes = NodesOf(manifest)) return nodes->AskOfTest(manifest, request);
    const std::optional<HostFile> host_file = TRY(HostFile::Find(*home_, manifest.id));
    return TestRequests(*home_, manifest.id).Ask(request, [&] { return host_file && host_file->host_is_alive(); });
  }

  Result<std::shared_ptr<BlobSource>> OpenBlobs(const Manifest& manifest) override {
    if (RunService* nodes = NodesOf(manifest)) return nodes->OpenBlobs(manifest);
    return std::make_shared<UnpackedBlobs>(manifest.record, TRY(OpenTrail(manifest)));
  }

  Result<std::shared_ptr<BlobSource>> OpenBlobsForAnotherThread(const Manifest& manifest) override {
    if (RunService* nodes = NodesOf(manifest)) return nodes->OpenBlobsForAnotherThread(manifest);
    return OpenBlobs(manifest);
  }

  Result<std::shared_ptr<BlobSource>> OpenTrail(const Manifest& /*manifest*/) override {
    return std::shared_ptr<BlobSource>(&vault(), [](BlobSource*) {});
  }

  Result<std::vector<RunSummary>> List() override {
    std::vector<RunSummary> runs = TRY(vault().ListManifests());
    for (RunSummary& run : runs) {
      if (IsFinished(run.status) || HostFile::Find(*home_, run.id).value_or(std::nullopt)) continue;
      if (const Result<Manifest> now = Describe(run.id)) run = now->Summary();
    }
    return runs;
  }

  Result<Activity> Observe(RunId run) override {
    const std::optional<HostFile> host_file = TRY(HostFile::Find(*home_, run));
    if (host_file && nodes_.contains(run)) return nodes_.at(run)->Observe(run);
    const RunProgress now = host_file ? host_file->progress() : RunProgress();
    Activity activity = host_file ? host_file->children() : Activity();
    activity.progress = {now.tasks_forked, now.tasks_done, now.tasks_running, now.tasks_retried};
    return activity;
  }

  Result<> Keep(RunId run, const Diagnosis& diagnosis) override { return KeepDiagnosis(*home_, run, diagnosis); }

  Result<> Cancel(RunId run) override {
    to_host_.erase(run);
    const std::optional<HostFile> host_file = TRY(HostFile::Find(*home_, run));
    if (!host_file) {
      // A run whose manifest is damaged can still be cancelled, and so removed.
      const Result<Manifest> saved = vault().LoadManifest(run);
      return saved || saved.error().kind == ErrorKind::kBadInput ? Result<>() : std::unexpected(saved.error());
    }
    TRY(host_file->RequestCancel());
    return AwaitEndOfHost(*host_file, run);
  }

  Result<std::vector<NodeId>> Remove(RunId run) override {
    TRY(Cancel(run));
    TRY(RemoveUnhostedRun(*home_, run));
    return {};
  }

 private:
  Vault& vault() { return home_->vault(); }

  // For one of `tine run --nodes`. Once it has ended, they are about to go, and its host is copying it here.
  Result<Manifest> DescribeOnNodes(const Manifest& saved, const HostFile& host_file) {
    if (!nodes_.contains(saved.id)) {
      auto connected = ConnectToCluster(home_->nodes_folder() / saved.unfinished->nodes_folder);
      if (connected) nodes_[saved.id] = *std::move(connected);
    }
    if (RunService* nodes = NodesOf(saved)) {
      if (Result<Manifest> shown = nodes->Describe(saved.id); shown && !IsFinished(shown->record.status)) {
        shown->spec = saved.spec;
        return shown;
      }
    }
    TRY(AwaitEndOfHost(host_file, saved.id));
    return EndOrphanedRun(*home_, saved.id);
  }

  // Null, unless the manifest came from there.
  RunService* NodesOf(const Manifest& manifest) {
    const auto found = nodes_.find(manifest.id);
    return found == nodes_.end() || IsFinished(manifest.record.status) ? nullptr : found->second.get();
  }

  // Also by a run whose manifest is damaged.
  Result<bool> IsTaken(RunId run) {
    const Result<Manifest> saved = vault().LoadManifest(run);
    if (saved || saved.error().kind == ErrorKind::kBadInput) return true;
    return saved.error().kind == ErrorKind::kNotFound ? Result<bool>(false) : std::unexpected(saved.error());
  }

  Result<> Host(RunId run, HostFile host_file, World& world, const std::stop_token& stop,
                std::shared_ptr<Mirrors> mirrors) {
    const Result<> saved =
        HostRun(*home_, TRY(vault().LoadManifest(run)), limits_, host_file, world, stop, std::move(mirrors));
    std::move(host_file).Remove();
    return saved;
  }

  Result<> Detach(RunId run, HostFile host_file) {
    const std::filesystem::path folder = home_->folder();
    home_.reset();  // An SQLite connection must not cross a fork.
    const pid_t child = fork();
    if (child < 0) return FailWithErrno("cannot start a process for the run");
    if (child == 0) {
      LeaveCaller(host_file.descriptor());
      const Result<> saved = HostDetached(folder, run, std::move(host_file));
      home_.reset();
      _exit(saved ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    home_ = TRY(Home::Open(folder));
    return {};
  }

  Result<> HostDetached(const std::filesystem::path& folder, RunId run, HostFile host_file) {
    const Interruption interruption;
    home_ = TRY(Home::Open(folder));
    const std::shared_ptr<World> world = TRY(OpenLocalWorld({}));
    return Host(run, std::move(host_file), *world, interruption.token(), /*mirrors=*/nullptr);
  }

  Result<> ShowText(RunId run, const Watcher& watcher, TextPosition& shown) {
    const auto show = [&](const TaskId& /*task*/, abi::Stream stream, ByteView text) -> Result<> {
      watcher.on_text(stream, shown[stream], text);
      shown[stream] += text.size();
      return {};
    };
    return ReadText(TRY(vault().LoadManifest(run)).record, vault(), show, shown);
  }

  std::unique_ptr<Home> home_;
  const NodeResources limits_;
  std::map<RunId, HostFile> to_host_;  // Attended runs that have not yet been waited for.
  std::map<RunId, std::unique_ptr<RunService>> nodes_;
};

}  // namespace

Result<std::unique_ptr<RunService>> OpenStandalone(const std::filesystem::path& home_folder,
                                                   const NodeResources& limits) {
  return std::make_unique<StandaloneService>(TRY(Home::Open(home_folder)), limits);
}

}  // namespace tine
