#include "task/attempt_blobs.h"

#include <algorithm>

#include "workspace/recipe.h"

namespace tine {

void AttemptBlobs::Begin(TaskId task, TaskHost& host) {
  task_ = std::move(task);
  host_ = &host;
}

Result<Hash> AttemptBlobs::PutAt(ByteView bytes, Position position) {
  TRY(host_->AwaitTurn());
  TRY(MakeRoom());
  const Hash hash = TRY(cache_.Put(bytes, position));
  host_->OnMade(hash, bytes.size());
  return hash;
}

Result<Blob> AttemptBlobs::Get(const Ref& ref) {
  if (std::optional<Blob> blob = cache_.Find(ref.hash)) return *std::move(blob);
  return host_->Get(ref);
}

void AttemptBlobs::Prefetch(std::span<const Ref> refs) {
  std::vector<Ref> missing;
  std::ranges::copy_if(refs, std::back_inserter(missing), [&](const Ref& ref) { return !cache_.Contains(ref.hash); });
  if (!missing.empty()) host_->Prefetch(missing);
}

bool AttemptBlobs::AreHere(std::span<const Ref> refs) const {
  return std::ranges::all_of(refs, [&](const Ref& ref) { return cache_.IsInMemory(ref.hash); });
}

Result<Frame> AttemptBlobs::FrameOf(const Leaf& leaf) {
  if (!leaf.is_recipe) return FrameOfChunk(leaf.ref);
  if (std::optional<Frame> frame = cache_.FindDerivedFrame(leaf.key())) return *std::move(frame);

  alignas(64) Block contents;
  TRY(TRY(ReadRecipe(*this, leaf)).Materialize(*this, contents));
  return cache_.DeriveFrame(leaf.key(), contents);
}

Result<Frame> AttemptBlobs::FrameOfChunk(const Ref& chunk) {
  if (std::optional<Frame> frame = cache_.FindFrame(chunk.hash)) return *std::move(frame);
  const Blob blob = TRY(Get(chunk));
  if (std::optional<Frame> frame = cache_.FindFrame(chunk.hash)) return *std::move(frame);

  if (blob.bytes().size() > kBlockBytes) return Fail(ErrorKind::kBadInput, "a block has the wrong size");
  Block padded{};
  std::ranges::copy(blob.bytes(), padded.begin());
  return cache_.DeriveFrame(HashValues("padded chunk", chunk.hash), padded);
}

}  // namespace tine
