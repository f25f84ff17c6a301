#include "compute/engine/attempt_checkpoints.h"

#include <spdlog/spdlog.h>

#include "base/error_code.h"
#include "compute/engine/driver.h"
#include "runs/run/run_id.h"

namespace tine::engine {

namespace {

using schedule::Scheduler;

// Beyond this, time for which a task is parked counts many times towards its next checkpoint.
constexpr std::chrono::seconds kBriefParking{1};
constexpr int kHasteWhileParked = 10;
// Less is quicker to do again than to save, and copy to another node.
constexpr std::chrono::milliseconds kLeastWorkSaved{30};

}  // namespace

Result<Resumption> AttemptCheckpoints::Fetch(NodeId node, const std::stop_token& stop) {
  CheckpointService::Source source = TRY(driver_.checkpoints().Fetch(name(), node, stop));
  fetched_ = std::make_unique<Fetched>(node, std::move(source.read), source.is_here);
  fetched_->contents = TRY(CheckpointContents::Read(fetched_->read));
  if (fetched_->contents.spec != HashOfSpec()) return Fail(ErrorKind::kBadInput, "it is of another fork");
  return Resumption{fetched_->contents.head, *this};
}

Result<Blob> AttemptCheckpoints::Get(const Ref& ref) {
  Result<Blob> blob = fetched_->contents.ReadBlob(ref.hash, fetched_->read);
  if (blob || fetched_->is_here) return blob;
  return Fail(ErrorKind::kUnavailable, ErrorCode::kBadCheckpoint, "{}", blob.error().message);
}

void AttemptCheckpoints::Reject(NodeId node, const Error& why) {
  spdlog::info("run {}: task {} does without its checkpoint on {}: {}", ToString(start_.id.run),
               start_.id.task.ToString(), ToString(node), why.message);
  // The next would share its damaged blobs.
  if (const auto rejected = std::exchange(fetched_, nullptr); rejected && rejected->is_here)
    driver_.checkpoints().store().Remove(name());
}

void AttemptCheckpoints::Close() {
  fetched_.reset();
  writer_.reset();
}

// With --verify, the second pass has other nodes than the first, and must take nothing from it.
Hash AttemptCheckpoints::HashOfSpec() const {
  return HashValues("checkpointed task", start_.id.run, start_.ticket->nodes, start_.spec.fork, start_.spec.index);
}

void AttemptCheckpoints::OnResumed(const Fetched& fetched) {
  const schedule::Duration work = fetched.contents.head.work;
  spdlog::info("run {}: task {} goes on from its checkpoint on {}, after {:.1f} s of work", ToString(start_.id.run),
               start_.id.task.ToString(), ToString(fetched.from), std::chrono::duration<double>(work).count());
  pace_.OnResumed();
  if (!fetched.is_here) return;
  driver_.Tell([&](Scheduler& scheduler) { scheduler.OnCheckpointTaken(start_.id, work); });
}

bool AttemptCheckpoints::HasOnlyWaited(const Occasion& occasion) {
  if (saved_work_ && (!occasion.read_work || occasion.read_work() >= *saved_work_ + kLeastWorkSaved)) {
    saved_work_.reset();
  }
  return saved_work_.has_value();
}

bool AttemptCheckpoints::IsDue(const Occasion& occasion) {
  if (fetched_) OnResumed(*std::exchange(fetched_, nullptr));
  if (writer_) return true;
  const Clock::time_point now = Clock::now();
  if (!saved_) saved_ = now;
  Clock::duration unsaved = now - *saved_;
  if (parked_since_) {
    if (*saved_ > *parked_since_ && !is_wanted_) return false;
    unsaved += kHasteWhileParked * std::max(now - *parked_since_ - kBriefParking, Clock::duration());
  }
  const bool is_routine = !is_wanted_ && !parked_since_ && !occasion.is_last;
  if (is_routine && unsaved >= CheckpointPace::kShortestInterval && HasOnlyWaited(occasion)) return false;
  const auto may_checkpoint = [&](Scheduler& scheduler) { return scheduler.MayCheckpoint(start_.id); };
  if (is_wanted_ || (pace_.IsDue(unsaved, occasion) && (occasion.is_last || driver_.Tell(may_checkpoint)))) {
    writer_ = driver_.checkpoints().store().BeginWriting(name());
  }
  return writer_ != nullptr;
}

Result<> AttemptCheckpoints::Finish(const Result<Checkpoint>& checkpoint, const CheckpointCost& cost) {
  const Result<> written =
      checkpoint ? writer_->Finish(HashOfSpec(), *checkpoint) : std::unexpected(checkpoint.error());
  writer_.reset();
  const bool was_wanted = is_wanted_.exchange(false);
  saved_ = Clock::now();
  pace_.OnTaken(cost);
  driver_.checkpoints().Charge(cost.processor);
  if (written) {
    saved_work_ = checkpoint->work + cost.processor;
    if (parked_since_ || was_wanted) {
      spdlog::info("run {}: task {} is saved after {:.1f} s of work, since {}", ToString(start_.id.run),
                   start_.id.task.ToString(), std::chrono::duration<double>(checkpoint->work).count(),
                   was_wanted ? "it is to leave this node" : "another has its slot");
    }
    driver_.Tell([&](Scheduler& scheduler) { scheduler.OnCheckpointTaken(start_.id, checkpoint->work); });
  } else if (written.error().kind != ErrorKind::kCancelled && !std::exchange(has_warned_, true)) {
    spdlog::info("run {}: task {} could not take a checkpoint: {}", ToString(start_.id.run), start_.id.task.ToString(),
                 written.error().message);
  }
  return {};
}

}  // namespace tine::engine
