#include "cluster/catalog/presence.h"

#include "base/memory/budget.h"
#include "cluster/catalog/run_index.h"

namespace tine {

Result<CheckCopies::Reply> Presence::Check(const CheckCopies& question) {
  const MutexLock lock(mutex_);
  TRY(vault_.Check());
  TRY(LookForDamage(question.holder.incarnation));
  if (found_.size() > BufferBytes(8 << 20) / 32) found_ = {};  // A 256th of --memory.
  for (const auto& [run, digest] : question.runs) {
    if (found_.contains(run) && found_.at(run) == digest) continue;
    PinsShare(run, digest) ? void(found_[run] = digest) : void(found_.erase(run));
  }
  // Those readings may have found some.
  TRY(vault_.state());
  TRY(LookForDamage(life_));
  std::set<RunId> lacking;
  for (const auto& [run, digest] : question.runs) {
    if (!found_.contains(run) || damaged_.contains(run)) lacking.insert(run);
  }
  return CheckCopies::Reply(lacking.begin(), lacking.end());
}

bool Presence::PinsShare(RunId run, ShareDigest digest) {
  Result<Holdings::Held> held = holdings_.Find(run);
  if (!held || ShareDigestOf(held->entry) != digest) return false;
  const Result<std::vector<FileRef>> share = holdings_.ShareOf(held->entry);
  std::ranges::sort(held->pins);
  return share && std::ranges::all_of(*share, [&](const FileRef& file) {
           return file.size == 0 || std::ranges::binary_search(held->pins, file);
         });
}

Result<> Presence::LookForDamage(etcd::Incarnation life) {
  if (life == life_ && vault_.damaged_blobs() == damaged_blobs_) return {};
  if (life != life_) {
    found_ = {};
    TRY(vault_.CheckPackSizes(0, SIZE_MAX));
  }
  const std::uint64_t damaged_blobs = vault_.damaged_blobs();
  const std::vector<RunId> damaged = TRY(vault_.ListDamagedRuns());
  damaged_ = {damaged.begin(), damaged.end()};
  damaged_blobs_ = damaged_blobs;
  life_ = life;
  return {};
}

}  // namespace tine
