#include "tools/replay/past_task.h"

#include <algorithm>

#include "base/error_code.h"
#include "execute/task/command_runner.h"
#include "tools/replay/altered_log.h"
#include "tools/replay/checkpoint_cache.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Start = PastTask::Start;

// Somebody is waiting, and will probably look nearby next.
constexpr SeriesKeeper::Pace kPace = {.shortest_interval = 250ms, .time_per_cost = 15};
constexpr std::uint64_t kCachedBytesPerCheckpoint = 16 << 20;

Start StartAt(const Checkpoint& checkpoint, std::shared_ptr<BlobSource> blobs) {
  return {
      .position = checkpoint.position.value_or(TaskPosition()), .checkpoint = checkpoint, .blobs = std::move(blobs)};
}

std::filesystem::path ScratchFolder() {
  std::error_code ignored;
  return std::filesystem::temp_directory_path(ignored);
}

// Lets any thread read a pack.
class SharedPack final : public BlobSource {
 public:
  SharedPack(std::shared_ptr<BlobSource> source, PackReader reader)
      : source_(std::move(source)), reader_(std::move(reader)) {}

  Result<Blob> Get(const Ref& ref) override {
    const MutexLock lock(mutex_);
    // Each try at one whose holders are away would cost more than it could save.
    TRY(reachable_);
    Result<Blob> blob = reader_.Get(ref);
    if (!blob && blob.error().kind == ErrorKind::kUnavailable) reachable_ = std::unexpected(blob.error());
    return blob;
  }

 private:
  const std::shared_ptr<BlobSource> source_;
  Mutex mutex_;
  PackReader reader_ GUARDED_BY(mutex_);
  Result<> reachable_ GUARDED_BY(mutex_);
};

}  // namespace

// The checkpoints that earlier processes took. As a BlobSource, it has the chunks of files that they leave out.
class PastTask::Packs final : public BlobSource {
 public:
  Packs(SavedRun& saved, const TaskId& task) : saved_(saved) {
    const Manifest& manifest = saved.manifest();
    for (const KeptCheckpoints& kept : manifest.record.checkpoints) {
      if (kept.task != task) continue;
      const auto pack = std::ranges::find(manifest.record.packs, kept.pack, &Pack::file);
      if (pack == manifest.record.packs.end() || (manifest.files_expired && IsOfPassedTasks(pack->group))) continue;
      std::ignore = Add({.pack = *pack, .list = kept.list}, {std::shared_ptr<void>(), &saved});
    }
    for (const auto& [contents, source] : CheckpointCache().Find(manifest.id, task))
      std::ignore = Add(contents, source);
  }

  const std::vector<Start>& starts() const { return starts_; }

  Result<Blob> Get(const Ref& ref) override {
    for (const auto& pack : packs_) {
      if (Result<Blob> blob = pack->Get(ref)) return blob;
    }
    const std::optional<FileRef> output = OutputWith(ref.hash);
    if (!output) return Fail(ErrorKind::kNotFound, "that part of a file was not kept");
    TRY(saved_.Get({.hash = output->root}));  // That opens its pack.
    return saved_.Get({.hash = ref.hash});
  }

  std::optional<FileRef> OutputWith(const Hash& chunk) {
    std::call_once(listed_, [this] {
      for (const FileRef& file : outputs_) {
        for (const Hash& hash : FileReader(saved_, file).ListBlobs().value_or(std::vector<Hash>()))
          output_of_[hash] = file;
      }
    });
    const auto found = output_of_.find(chunk);
    return found == output_of_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  Result<> Add(const CheckpointPack& contents, const std::shared_ptr<BlobSource>& source) {
    const auto pack = std::make_shared<SharedPack>(source, TRY(PackReader::Open(*source, contents.pack, kCachedBytes)));
    const Bytes listed = TRY(FileReader(*pack, contents.list).ReadAll());
    const auto list = TRY(Decode<CheckpointList>(listed, "list of checkpoints"));
    for (const Checkpoint& checkpoint : list.checkpoints) {
      if (checkpoint.build == OwnBuild() && checkpoint.position) starts_.push_back(StartAt(checkpoint, pack));
    }
    outputs_.insert(outputs_.end(), list.outputs.begin(), list.outputs.end());
    packs_.push_back(pack);
    return {};
  }

  static constexpr std::uint64_t kCachedBytes = 16 << 20;

  SavedRun& saved_;
  std::vector<std::shared_ptr<SharedPack>> packs_;
  std::vector<Start> starts_;
  std::vector<FileRef> outputs_;
  std::once_flag listed_;
  std::unordered_map<Hash, FileRef> output_of_;
};

Result<std::unique_ptr<PastTask>> PastTask::Open(PastRun& past, const TaskId& task) {
  if (TRY(IsCommand(past.context(), task, past.blobs()))) {
    return Fail(ErrorKind::kBadInput,
                "task {} is a command, and only a program that `tine c++` built has signals to look at; `tine logs` "
                "gives its text, and `tine debug` opens it in gdb",
                task.ToString());
  }
  return std::unique_ptr<PastTask>(new PastTask(past, TRY(past.Reach(task))));
}

PastTask::PastTask(PastRun& past, TaskSpec spec)
    : past_(past),
      spec_(std::move(spec)),
      packs_(std::make_unique<Packs>(past.saved(), id_)),
      scratch_folder_(ScratchFolder()) {}

PastTask::~PastTask() {
  struct AtHand final : BlobSource {
    explicit AtHand(RunCache& blobs) : cache(blobs) {}
    Result<Blob> Get(const Ref& ref) override {
      if (std::optional<Blob> blob = cache.Find(ref.hash)) return *std::move(blob);
      return Fail(ErrorKind::kNotFound, "it is not in the cache");
    }
    RunCache& cache;
  };
  CheckpointsToKeep offered{
      .task = id_,
      .own_blobs = std::make_shared<AtHand>(past_.context().cache),
      .ranking = taken_.Rank(),
      .budget_bytes = std::min(taken_count_ * kCachedBytesPerCheckpoint, CheckpointCache::kMostBytes / 8)};
  const auto is_early = [](const auto& taken) { return taken->head().work < kPace.shortest_interval; };
  if (std::ranges::all_of(offered.ranking.checkpoints, is_early)) return;
  std::erase_if(offered.ranking.chunks, [this](const Hash& chunk) { return packs_->OutputWith(chunk).has_value(); });
  CheckpointCache().Add(past_.saved().manifest().id, offered);
}

std::vector<Start> PastTask::starts() const {
  std::vector<Start> starts = packs_->starts();
  for (const auto& taken : taken_.entries()) starts.push_back(StartAt(taken->head(), taken));
  const MutexLock lock(mutex_);
  std::erase_if(starts,
                [&](const Start& start) REQUIRES(mutex_) { return refused_.contains(start.checkpoint->contents); });
  std::ranges::sort(starts, {}, [](const Start& start) {
    return std::tuple(start.position.progress, start.position.time, start.checkpoint->work);
  });
  starts.emplace(starts.begin());
  return starts;
}

Start PastTask::LastBefore(std::uint64_t progress) const {
  std::vector<Start> all = starts();
  while (all.size() > 1 && all.back().position.progress >= progress) all.pop_back();
  return all.back();
}

Result<TaskResult> PastTask::Replay(const Start& start, Inspector& inspector, const std::stop_token& stop) {
  const std::unique_ptr<PastHost> host = past_.HostFor(id_, stop);
  host->set_log(AlteredLog(id_, past_.saved(), past_.log(), /*is_altered=*/[] { return false; }));
  Result<TaskResult> result = Replayer(*this, /*is_paced=*/true).Run(start, inspector, *host, stop);
  if (result || result.error().code != ErrorCode::kBadCheckpoint) return result;
  return Replay(LastBefore(start.position.progress), inspector, stop);
}

PastTask::Replayer::Replayer(PastTask& task, bool is_paced)
    : SeriesKeeper(task.taken_, kPace), task_(task), is_paced_(is_paced), context_(task.past_.context()) {
  context_.checkpoint_keeper = this;
}

Result<TaskResult> PastTask::Replayer::Run(const Start& start, Inspector& inspector, TaskHost& host,
                                           const std::stop_token& stop) {
  context_.inspector = &inspector;
  if (!std::exchange(is_sandbox_sound_, false)) runner_ = TRY(Runner::Create(context_));
  if (!start.checkpoint) return runner_->Run(task_.spec_, host, stop);

  TaskSpec spec = task_.spec_;
  while (spec.heap_grants.size() < start.checkpoint->heap_grants) {
    spec.heap_grants.push_back(TRY(host.AwaitGrant(PastHost::kAsRecorded)).value_or(Range()));
  }
  const Resumption from{.checkpoint = *start.checkpoint, .blobs = *start.blobs, .chunks = task_.packs_.get()};
  Result<TaskResult> result = runner_->Run(spec, host, stop, &from);
  if (!result && result.error().code == ErrorCode::kBadCheckpoint) {
    const MutexLock lock(task_.mutex_);
    task_.refused_.insert(start.checkpoint->contents);
  }
  return result;
}

std::optional<Start> PastTask::Replayer::last_taken() const {
  return last() ? std::optional(StartAt(last()->head(), last())) : std::nullopt;
}

// Replays jump about, so it is the latest to be taken that are kept closest together, and every tenth of the others.
SeriesKeeper::Duration PastTask::Replayer::TimeOf(const Checkpoint& /*checkpoint*/) {
  return ++task_.taken_count_ * 2s;
}

}  // namespace tine
