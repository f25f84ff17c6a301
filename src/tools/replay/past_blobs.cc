#include "tools/replay/past_blobs.h"

namespace tine {

Result<Blob> PastBlobs::Get(const Ref& ref) {
  // The cache may let it go, or find it damaged, between the two.
  for (int tries = 0; tries < 3; ++tries) {
    if (!cache_.Contains(ref.hash)) TRY(Fetch(ref));
    if (std::optional<Blob> blob = cache_.Find(ref.hash)) return *std::move(blob);
  }
  return Fail(ErrorKind::kUnavailable, "a block that was put aside on this host's disk is damaged; try again");
}

Result<> PastBlobs::Fetch(const Ref& ref) {
  if (ref.origin.empty()) {
    const Result<Blob> blob = saved_.Get(ref);
    if (!blob) return std::unexpected(ExplainLoss(ref.hash, blob.error()));
    TRY(cache_.Put(blob->bytes()));
  } else if (const std::optional<Bytes> kept = trail_.Find(ref.hash)) {
    TRY(cache_.Put(*kept));
  } else {
    TRY(executions_.Remake(ref, caller_));
  }
  return {};
}

Error PastBlobs::ExplainLoss(const Hash& hash, Error error) {
  for (const FileRef& file : saved_.manifest().spec.job.InputFiles()) {
    const Result<std::vector<Hash>> hashes = FileReader(saved_, file).ListBlobs();
    if (!hashes || std::ranges::count(*hashes, hash) > 0) return saved_.Explain(file, std::move(error));
  }
  return error;
}

void PastBlobs::Prefetch(std::span<const Ref> refs) {
  for (const Ref& ref : refs) {
    if (cache_.Contains(ref.hash)) continue;
    if (ref.origin.empty()) {
      saved_.Prefetch({&ref, 1});
    } else if (!trail_.Prefetch(ref.hash) && saved_.StepOf(ref.origin) && saved_.JoinsOf(ref.origin).empty()) {
      executions_.Wish(ref.origin);  // A hint is not worth a whole subtree, or a task that may never end.
    }
  }
}

}  // namespace tine
