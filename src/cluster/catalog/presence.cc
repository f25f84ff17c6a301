#include "cluster/catalog/presence.h"

#include "cluster/catalog/run_index.h"

namespace tine {

Result<CheckCopies::Reply> Presence::Check(const CheckCopies& question) {
  TRY(vault_.Check());
  TRY(CheckPackSizesIn(question.holder.incarnation));
  std::set<RunId> lacking;
  std::map<FileRef, std::vector<RunId>> sharers;
  for (const auto& [run, digest] : question.runs) {
    Result<Holdings::Held> held = holdings_.Find(run);
    const bool is_current = held && ShareDigestOf(held->entry) == digest;
    const Result<std::vector<FileRef>> share = is_current ? holdings_.ShareOf(held->entry) : std::vector<FileRef>();
    if (held) std::ranges::sort(held->pins);
    const auto is_pinned = [&](const FileRef& file) {
      return file.size == 0 || std::ranges::binary_search(held->pins, file);
    };
    if (!is_current || !share || !std::ranges::all_of(*share, is_pinned)) {
      lacking.insert(run);
      continue;
    }
    for (const FileRef& file : *share) sharers[file].push_back(run);
  }
  std::vector<FileRef> files;
  for (const auto& [file, runs] : sharers) files.push_back(file);
  for (const FileRef& file : TRY(vault_.Lacking(files))) lacking.insert(sharers[file].begin(), sharers[file].end());
  return CheckCopies::Reply(lacking.begin(), lacking.end());
}

Result<> Presence::CheckPackSizesIn(etcd::Incarnation life) {
  const MutexLock lock(mutex_);
  if (packs_checked_in_ == life) return {};
  TRY(vault_.CheckPackSizes(0, SIZE_MAX));
  packs_checked_in_ = life;
  return {};
}

}  // namespace tine
