#include "compute/schedule/spares.h"

#include "base/rendezvous.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestWorthCopying = 1ms;
constexpr Duration kLeastWorkPerByte = 250ns;  // Fifty times what it takes to copy one.
constexpr Duration kBatchTime = 1s;
constexpr Duration kLongestGathering = 2s;  // A run may lose its slots for minutes, with a batch half full.
constexpr std::size_t kBatchBytes = 512 << 10;

std::size_t SizeOf(const Spare& spare) {
  return std::get<Answer>(spare.result.ending).bytes->size() + spare.made.size_bytes;
}

}  // namespace

void Spares::OnFinished(const Finished& finished, const Cost& cost) {
  if (finished.task.depth() != 1 || !std::holds_alternative<Answer>(finished.ending) ||
      finished.took < kShortestWorthCopying) {
    return;
  }
  // Not by the time that it took, or a node would copy most when it was overloaded.
  if (std::cmp_less_equal(cost.made.size_bytes, cost.cpu / kLeastWorkPerByte)) List(finished.task, cost.made);
  if (link_.lead() != link_.self()) return;
  unsent_time_ += finished.took;
  Queue(finished);
  SendBatchIfDue();
}

void Spares::OnKeep(NodeId from, const Keep& keep) {
  for (const Spare& spare : keep.spares) {
    lineage_.KeepSpare(spare.result, from);
    List(spare.result.task, spare.made);
  }
  if (!keep.blobs.empty()) link_.Emit(StoreSpares{link_.run(), keep.blobs});
}

void Spares::StartOver() {
  keeper_.reset();
  unsent_.clear();
  unsent_bytes_ = 0;
  unsent_time_ = kBatchTime;
  for (Finished& finished : lineage_.OwnResults(TaskId::Root())) Queue(std::move(finished));
}

void Spares::Tick() {
  if (link_.lead() != link_.self()) return;
  if (keeper_ && link_.peers().IsSuspect(*keeper_)) StartOver();
  SendBatchIfDue();
}

void Spares::List(const TaskId& task, const MadeBlobs& made) {
  if (made.hashes.empty() || listed_bytes_ + made.size_bytes > link_.options().result_bytes) return;
  if (worth_copying_.insert_or_assign(task, made).second) listed_bytes_ += made.size_bytes;
}

void Spares::Queue(Finished finished) {
  const auto listed = worth_copying_.find(finished.task);
  finished.took = {};
  if (unsent_.empty()) unsent_since_ = link_.now();
  unsent_.push_back({std::move(finished), listed != worth_copying_.end() ? listed->second : MadeBlobs()});
  unsent_bytes_ += SizeOf(unsent_.back());
}

// One at a time, so that a long queue does not hold up the node's other messages.
void Spares::SendBatchIfDue() {
  if (unsent_.empty()) return;
  if (unsent_time_ < kBatchTime && unsent_bytes_ < kBatchBytes && link_.now() - unsent_since_ < kLongestGathering)
    return;
  Keep keep{*link_.ticket()};
  for (std::size_t bytes = 0; !unsent_.empty() && bytes < kBatchBytes; unsent_.pop_front()) {
    bytes += SizeOf(unsent_.front());
    unsent_bytes_ -= SizeOf(unsent_.front());
    keep.spares.push_back(std::move(unsent_.front()));
  }
  if (unsent_.empty()) unsent_time_ = {};
  if (!keeper_) keeper_ = First(PlacementKey{std::to_underlying(link_.run())}, link_.Keepers());
  if (keeper_) link_.Emit(SendSpares{*keeper_, std::move(keep)});
}

}  // namespace tine::schedule
