#include "compute/trail/selection.h"

#include <ranges>

#include "data/workspace/recipe.h"
#include "data/workspace/snapshot.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// A run of less is quicker to run again than its trail would be to sync.
constexpr auto kLeastTaskCpu = 8s;
constexpr std::uint64_t kBytesPerCpuMillisecond = 4 << 10;
constexpr std::uint64_t kMemoryBytesPerListedBlob = 192;
constexpr std::size_t kBlobsAtOnce = 64;

}  // namespace

std::uint64_t DefaultTrailBytes(std::chrono::nanoseconds task_cpu) {
  if (task_cpu < kLeastTaskCpu) return 0;
  return std::min(kMostDefaultTrailBytes, task_cpu / 1ms * kBytesPerCpuMillisecond);
}

void TrailSelection::Add(std::span<const TaskEvent> events) {
  if (journal_ended_ || events.empty()) return;
  Encoder encoder;
  Batch own;  // What the root itself made or read, which is all on this node.
  for (const TaskEvent& event : events) {
    encoder.Put(event);
    journal_ended_ = event_bytes_ + encoder.size_bytes() > most_memory_bytes_ / 2;
    if (journal_ended_) return;
    List(own, event);
  }
  Offer(std::move(own));
  event_bytes_ += events_.emplace_back(std::move(encoder).Take()).size();
}

void TrailSelection::PutLatestFirst(std::span<const TaskEvent> events) {
  snapshots_.clear();
  listed_.clear();
  listed_bytes_ = 0;
  waiting_.clear();
  taken_ = {};
  Batch own;
  Batch last_round;
  for (const TaskEvent& event : events | std::views::reverse) {
    List(own, event);
    const auto* joined = std::get_if<event::Joined>(&event);
    if (joined == nullptr) continue;
    if (snapshots_.empty()) {
      for (const Patch& patch : joined->result->patches) List(last_round, patch.blob, patch.blob_bytes);
      List(last_round, joined->result->edits);
    }
    for (const Bundle& bundle : joined->result->contributions.bundles) bundles_.push_back(bundle.edits);
  }
  Offer(std::move(own));
  Offer(std::move(last_round));
}

Result<> TrailSelection::KeepEvents(std::uint64_t budget_bytes) {
  // One more for the version.
  for (; !events_.empty() && writer_.size_bytes() + events_.front().size() < budget_bytes; events_.pop_front()) {
    TRY(writer_.AddEvents(events_.front()));
    event_bytes_ -= events_.front().size();
  }
  return {};
}

Result<bool> TrailSelection::KeepSomeBlobs(std::uint64_t budget_bytes) {
  if (!Fits(0, budget_bytes)) return false;
  if (taken_.refs.empty()) {
    const auto batch = std::ranges::find_if(waiting_, [&](const Batch& b) { return Fits(b.size_bytes, budget_bytes); });
    if (batch == waiting_.end()) {
      return ListMore(budget_bytes);
    }
    taken_ = std::move(*batch);
    waiting_.erase(batch);
    std::ranges::reverse(taken_.refs);
  }

  const std::size_t count = std::min(kBlobsAtOnce, taken_.refs.size());
  source_.Prefetch(std::span(taken_.refs).last(count));
  for (std::size_t i = 0; i < count; ++i, taken_.refs.pop_back()) {
    const Result<Blob> blob = source_.Get(taken_.refs.back());
    if (!blob && blob.error().kind == ErrorKind::kNotFound) continue;  // Later snapshots may have the others.
    if (!blob || !Fits(blob->bytes().size() + TrailWriter::kBytesPerBlob, budget_bytes)) {
      taken_ = {};
      break;
    }
    TRY(writer_.AddBlob(taken_.refs.back().hash, blob->bytes()));
    written_.insert(taken_.refs.back().hash);
  }
  return true;
}

bool TrailSelection::Fits(std::uint64_t size_bytes, std::uint64_t budget_bytes) const {
  return writer_.size_bytes() + event_bytes_ + size_bytes < budget_bytes;
}

bool TrailSelection::List(Batch& batch, const Ref& ref, std::uint64_t size_bytes) {
  const bool enough =
      listed_bytes_ / 2 > most_bytes_ || listed_.size() * kMemoryBytesPerListedBlob > most_memory_bytes_ / 2;
  if (enough || ref.hash.empty() || !listed_.insert(ref.hash).second) return false;
  if (written_.contains(ref.hash)) return true;
  batch.refs.push_back(ref);
  batch.size_bytes += size_bytes + TrailWriter::kBytesPerBlob;
  listed_bytes_ += size_bytes + TrailWriter::kBytesPerBlob;
  return true;
}

void TrailSelection::List(Batch& batch, std::span<const Edit> edits) {
  for (const Edit& edit : edits) {
    if (edit.bytes.ref() != nullptr) List(batch, *edit.bytes.ref(), edit.value_bytes());
  }
}

void TrailSelection::List(Batch& own, const TaskEvent& event) {
  if (const auto* wrote = std::get_if<event::Wrote>(&event)) List(own, {&wrote->edit, 1});
  if (const auto* reduced = std::get_if<event::Reduced>(&event)) List(own, reduced->totals);
  if (const auto* joined = std::get_if<event::Joined>(&event)) {
    List(own, joined->result->contributions.floating);
    List(own, joined->result->contributions.integer);
  }
  if (const auto* forked = std::get_if<event::Forked>(&event)) snapshots_.push_back(forked->fork->snapshot);
}

bool TrailSelection::ListMore(std::uint64_t budget_bytes) {
  // What cannot be read is made again when it is wanted.
  if (!snapshots_.empty()) {
    std::ignore = ListSnapshot(snapshots_.front());
    snapshots_.pop_front();
    return true;
  }
  if (bundles_.empty()) return false;
  const auto end = bundles_.begin() + static_cast<std::ptrdiff_t>(std::min(kBlobsAtOnce, bundles_.size()));
  Result<Batch> batch = ListBundles(std::vector(bundles_.begin(), end));
  bundles_.erase(bundles_.begin(), end);
  if (batch && Fits(batch->size_bytes, budget_bytes)) {
    Offer(*std::move(batch));
  } else {
    bundles_.clear();
  }
  return true;
}

Result<TrailSelection::Batch> TrailSelection::ListBundles(std::span<const Ref> bundles) {
  Batch batch;
  source_.Prefetch(bundles);
  for (const Ref& bundle : bundles) {
    List(batch, bundle, TRY(source_.Get(bundle)).bytes().size());
    List(batch, TRY(OpenBundle(source_, bundle)));
  }
  return batch;
}

Result<> TrailSelection::ListSnapshot(const Ref& snapshot) {
  Batch description;  // Nodes and recipes are small, and spare running the root even if the contents are not kept.
  Batch contents;
  TRY(SnapshotTrees::Walk(source_, snapshot, [&](const Leaf& leaf, bool is_node) -> Result<bool> {
    if (is_node) {
      return !listed_.contains(leaf.ref.hash) && List(description, leaf.ref, TRY(source_.Get(leaf.ref)).bytes().size());
    }
    if (listed_.contains(leaf.ref.hash)) return false;
    TRY(ForEachIngredient(source_, leaf, [&](const Ref& ref, std::size_t size_bytes, bool is_description) {
      return List(is_description ? description : contents, ref, size_bytes);
    }));
    return true;
  }));
  Offer(std::move(description));
  Offer(std::move(contents));
  return {};
}

void TrailSelection::Offer(Batch batch) {
  if (!batch.refs.empty() && batch.size_bytes < most_bytes_) waiting_.push_back(std::move(batch));
}

}  // namespace tine
