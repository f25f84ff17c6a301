#include "cluster/node/pack_saver.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/memory/account.h"
#include "base/memory/budget.h"
#include "cluster/catalog/saved_progress.h"
#include "cluster/catalog/transfer.h"
#include "cluster/node/room.h"
#include "data/store/scratch_blobs.h"
#include "runs/run/kept_checkpoints.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// A task waits this long for others to share its pack; but one that took long does not, unless a pack has just gone.
constexpr auto kGatheringTime = 1s;
constexpr auto kLongTask = 250ms;
constexpr unsigned kMostLooksBetweenTries = 64;
constexpr unsigned kLooksUntilStuck = 8;
constexpr std::size_t kMostTasksInPack = 4096;
constexpr unsigned kMostPlacings = 4;

std::uint64_t FullBytes() { return 4 * BufferBytes(Pack::kFullBytes / 4); }

// Returns the holders that have not pinned it.
Result<Failures> Keep(Errand& errand, const PlacePack::Reply& place, const FileRef& pack, BlobSource& source) {
  const std::vector<NodeId> nodes = NodesOf(place.holders);
  Failures failures = TRY(PushFiles(errand, nodes, {pack}, source));
  if (!failures.empty()) return failures;
  const auto replies = errand.AskAll(nodes, KeepPacks{place.entry, {pack}, place.holders});
  NoteFailures(nodes, replies, failures);
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (replies[i] && !replies[i]->empty()) {
      failures[nodes[i]] = {ErrorKind::kUnavailable, ToString(nodes[i]) + " does not keep what it is sent"};
    }
  }
  return failures;
}

}  // namespace

PackSaver::PackSaver(Peers& peers, unsigned slots, std::filesystem::path scratch_folder)
    : peers_(peers),
      most_threads_(std::min(slots + 2, 12U)),  // They mostly wait for other nodes' disks.
      scratch_folder_(std::move(scratch_folder)),
      pool_(most_threads_),
      checkpoint_pool_(/*max_threads=*/2, /*max_queued=*/slots) {}

void PackSaver::Add(EndedTask task) {
  const Account::Scope unowned(nullptr);  // A batch may outlive its run.
  const Deadline now = After(0s);
  const MutexLock lock(mutex_);
  if (stop_.stop_requested()) return;
  const auto takes_it = [&](const Batch& one) {
    return one.is_open && one.run == task.run && one.passed == task.passed;
  };
  const auto found = std::find_if(batches_.rbegin(), batches_.rend(), takes_it);
  Batch& batch = found != batches_.rend() ? *found : batches_.emplace_back(task.run, task.passed);
  const Deadline was_due = batch.tasks.empty() ? Deadline::max() : batch.due;
  batch.due = std::min(was_due, now + kGatheringTime);
  if (task.finished.took >= kLongTask) {
    std::erase_if(quiet_until_, [&](const auto& run) { return run.second <= now; });
    batch.due = std::min(batch.due, quiet_until_.contains(task.run) ? quiet_until_.at(task.run) : now);
  }
  batch.bytes += BytesToPack(task);
  batch.tasks.push_back(std::move(task));
  if (batch.bytes >= FullBytes() || batch.tasks.size() == kMostTasksInPack) {
    batch.is_open = false;
    batch.due = now;
  }
  if (batch.due != was_due) StartThreadIfNeeded();
}

void PackSaver::Add(EndedCheckpoints ended) {
  const Account::Scope unowned(nullptr);
  const std::chrono::nanoseconds patience = PatienceWithCheckpoints(ended.offered->work(), ended.passed);
  // Half of the time is left for sending those that have been packed.
  const std::tuple awaited(ended.run, After(patience / 2), After(patience));
  const auto forget = [this, awaited] {
    const MutexLock lock(mutex_);
    awaited_checkpoints_.extract(awaited);
  };
  const std::stop_source enough;
  const auto save = [this, forget, enough, ended = std::move(ended)] {
    const Result<> saved = Save(ended, enough);
    spdlog::log(ended.passed ? spdlog::level::debug : spdlog::level::info, "run {}: task {} keeps {}",
                ToString(ended.run), ended.offered->task.ToString(),
                saved ? "its checkpoints" : "no checkpoints: " + saved.error().message);
    forget();
  };
  {
    const MutexLock lock(mutex_);
    awaited_checkpoints_.emplace(awaited, enough);
  }
  if (!checkpoint_pool_.Post(save)) forget();
}

bool PackSaver::Flush(RunId run) {
  const MutexLock lock(mutex_);
  bool is_done = true;
  for (auto& [awaited, enough] : awaited_checkpoints_) {
    const auto [its_run, stop_packing, give_up] = awaited;
    if (its_run != run) continue;
    if (Passed(stop_packing)) enough.request_stop();
    is_done &= Passed(give_up);
  }
  for (Batch& batch : batches_) {
    if (batch.run != run) continue;
    is_done = false;
    batch.due = {};
    if (!std::exchange(batch.is_last_try, true)) StartThreadIfNeeded();
  }
  return is_done;
}

bool PackSaver::HasDealtWith(RunId run, std::chrono::nanoseconds age) {
  const MutexLock lock(mutex_);
  return std::ranges::none_of(batches_, [&, now = After(0s)](const Batch& batch) {
    return batch.run == run && now - batch.began >= age && !batch.is_stuck;
  });
}

bool PackSaver::is_idle() {
  const MutexLock lock(mutex_);
  return batches_.empty() && awaited_checkpoints_.empty();
}

void PackSaver::Stop() {
  {
    const MutexLock lock(mutex_);
    stop_.request_stop();
    changed_.notify_all();
  }
  pool_.Stop();
  checkpoint_pool_.Stop();
  std::list<Batch> dropped;
  const MutexLock lock(mutex_);
  dropped.swap(batches_);
}

void PackSaver::StartThreadIfNeeded() {
  changed_.notify_all();
  if (threads_ < std::min(most_threads_, batches_.size()) && pool_.Post([this] { Work(); })) ++threads_;
}

// The engine is never called, and no run's cache is let go, with the lock held.
void PackSaver::Work() {
  const auto urgency = [](const Batch& batch) { return std::pair(batch.is_being_saved, batch.due); };
  mutex_.lock();
  while (!stop_.stop_requested() && threads_ <= batches_.size()) {
    const auto batch = std::ranges::min_element(batches_, {}, urgency);
    if (!Passed(batch->due)) {
      changed_.wait_until(mutex_, Deadline(batch->due));
      continue;
    }
    if (std::exchange(batch->is_open, false)) quiet_until_[batch->run] = After(kGatheringTime);
    batch->is_being_saved = true;
    const bool is_last_try = batch->is_last_try;
    // Between tries it only looks whether the run is over, since a batch holds the run's memory.
    if (!is_last_try) ++batch->looks;
    const bool may_try = is_last_try || std::has_single_bit(batch->looks) || batch->looks % kMostLooksBetweenTries == 0;
    mutex_.unlock();
    const std::optional<NodeId> lead = batch->tasks.front().local->lead();
    const Result<> saved = lead && may_try ? SaveOrSayWhy(*batch, *lead) : Result<>();
    const bool is_over = !lead || (may_try && saved);
    mutex_.lock();
    // Full disks would stop the lead too.
    if (!saved)
      batch->is_stuck =
          lead != peers_.self() && batch->looks >= kLooksUntilStuck && saved.error().kind != ErrorKind::kAbort;
    if (is_over || is_last_try) {
      std::list<Batch> done;
      done.splice(done.end(), batches_, batch);
      mutex_.unlock();
      done.clear();
      mutex_.lock();
    } else {
      batch->is_being_saved = false;
      if (!batch->is_last_try) batch->due = After(kGatheringTime);
    }
  }
  --threads_;
  mutex_.unlock();
}

Result<> PackSaver::SaveOrSayWhy(const Batch& batch, NodeId lead) {
  const Result<> saved = Save(batch, lead);
  if (!saved && batch.looks == kMostLooksBetweenTries) {
    spdlog::warn("run {}: cannot save its tasks' results yet: {}", ToString(batch.run), saved.error().message);
  }
  return saved;
}

Result<> PackSaver::Save(const Batch& batch, NodeId lead) {
  ScratchBlobs blobs(scratch_folder_, 2 * FullBytes());
  return Send({batch.run, batch.bytes, batch.passed}, /*is_needed=*/true, lead, blobs,
              [&] { return WritePack(batch.tasks, blobs); });
}

Result<> PackSaver::Save(const EndedCheckpoints& ended, std::stop_source enough) {
  const std::stop_callback pass_on(stop_.get_token(), [&] { enough.request_stop(); });
  ScratchBlobs blobs(scratch_folder_, FullBytes());
  const CheckpointPack written = TRY(WriteCheckpointPack(*ended.offered, blobs, enough.get_token()));
  const std::optional<NodeId> lead = ended.local->lead();
  if (!lead) return Fail(ErrorKind::kCancelled, "the run has ended");
  return Send({ended.run, written.pack.file.size, ended.passed}, /*is_needed=*/false, *lead, blobs,
              [&] { return PackContents{.pack = written.pack, .checkpoints = written.Of(ended.offered->task)}; });
}

Result<> PackSaver::Send(PlacePack request, bool is_needed, NodeId lead, BlobSource& blobs,
                         const std::function<Result<PackContents>()>& write) {
  Errand errand(peers_, stop_.get_token());
  std::optional<PackContents> contents;
  for (unsigned placings = 0; placings < kMostPlacings; ++placings) {
    const PlacePack::Reply place = TRY(errand.Ask(lead, request));
    request.group = place.group;
    const std::vector<NodeId> nodes = NodesOf(place.holders);
    const auto spared_with = [&](std::uint64_t bytes) {
      if (place.is_last_chance) return BytesSparedBy(0);
      return is_needed && place.run_bytes ? BytesSparedBy(*place.run_bytes + bytes) : kBytesSparedByPacks;
    };
    Failures failures = FindCrampedNodes(errand, nodes, 0, spared_with(0));
    if (failures.empty() && !contents) contents = TRY(write());
    if (failures.empty() && contents->pack.file.size > 2 * Pack::kFullBytes) {
      failures = FindCrampedNodes(errand, nodes, contents->pack.file.size, spared_with(contents->pack.file.size));
    }
    if (failures.empty()) failures = TRY(Keep(errand, place, contents->pack.file, blobs));
    if (failures.empty()) {
      contents->maker = peers_.self();
      contents->pack.group = place.group;
      TRY(errand.Ask(lead, NotePack{request.run, *std::move(contents), place.holders}));
      return {};
    }
    request.failures.merge(failures);
  }
  return std::unexpected(request.failures.begin()->second);
}

}  // namespace tine
