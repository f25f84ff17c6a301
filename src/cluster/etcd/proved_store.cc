#include "cluster/etcd/proved_store.h"

namespace tine::etcd {

Result<Outcome> ProvedStore::Commit(const Transaction& transaction) {
  const Stretch before = TRY(Check());
  TRY(confirm_());
  Outcome outcome = TRY(store_.Commit(transaction));
  TRY(confirm_());
  if (TRY(Check()) == before) return outcome;
  return Fail(ErrorKind::kUnavailable, "the connection to etcd has just been broken; try again");
}

Result<ProvedStore::Stretch> ProvedStore::Check() const {
  const Stretch now = stretch();
  const MutexLock lock(mutex_);
  if (proved_ == now) return now;
  refusals_.Ring();
  return Fail(ErrorKind::kUnavailable, "the cluster cannot tell yet whether etcd has forgotten any run{}{}",
              obstacle_.empty() ? "" : ": ", obstacle_);
}

void ProvedStore::OnProved(Stretch stretch) {
  const MutexLock lock(mutex_);
  proved_ = std::max(proved_.value_or(0), stretch);
  obstacle_.clear();
}

void ProvedStore::OnNotProved(std::string obstacle) {
  const MutexLock lock(mutex_);
  obstacle_ = std::move(obstacle);
}

}  // namespace tine::etcd
