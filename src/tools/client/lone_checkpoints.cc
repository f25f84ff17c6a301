#include "tools/client/lone_checkpoints.h"

#include "base/memory/account.h"
#include "runs/run/kept_checkpoints.h"

namespace tine {

void LoneCheckpoints::Add(EndedCheckpoints ended) {
  constexpr std::uint64_t kBytesSparedForAnswers = 1 << 30;
  const Account::Scope unowned(nullptr);
  const std::chrono::nanoseconds patience = PatienceWithCheckpoints(ended.offered->work(), ended.passed);
  const auto save = [this, ended = std::move(ended)] {
    const CheckpointsToKeep& offered = *ended.offered;
    Result<CheckpointPack> written = Fail(ErrorKind::kUnavailable, "there is no room");
    if (home_.vault().FreeBytes() >= offered.budget_bytes + kBytesSparedForAnswers) {
      home_.NoteGarbage();
      written = WriteCheckpointPack(offered, home_.vault(), enough_.get_token());
    }
    const MutexLock lock(mutex_);
    if (written) {
      saved_.packs.push_back(written->pack);
      saved_.checkpoints.push_back(written->Of(offered.task));
    }
    --unfinished_;
    changed_.notify_all();
  };
  const MutexLock lock(mutex_);
  if (pool_.Post(save)) ++unfinished_;
  patience_ = std::max(patience_, patience);
}

PackedFiles LoneCheckpoints::Finish() {
  if (const MutexLock lock(mutex_); !enough_.stop_requested()) {
    changed_.wait_for(mutex_, patience_, [this]() REQUIRES(mutex_) { return unfinished_ == 0; });
  }
  enough_.request_stop();
  pool_.Stop();
  const MutexLock lock(mutex_);
  return saved_;
}

}  // namespace tine
