#include "runs/run/kept_checkpoints.h"

namespace tine {
namespace {

constexpr double kBytesPerSecondIfFailed = 512 << 10;
constexpr double kBytesPerSecondIfPassed = 2 << 10;

class CountingSink final : public BlobSink {
 public:
  explicit CountingSink(BlobSink& sink) : sink_(sink) {}

  Result<Hash> Put(ByteView bytes) override {
    size_bytes_ += bytes.size();
    return sink_.Put(bytes);
  }
  std::uint64_t size_bytes() const { return size_bytes_; }

 private:
  BlobSink& sink_;
  std::uint64_t size_bytes_ = 0;
};

// Those that the task later overwrote or removed. A replay that reads one which was not kept executes the whole task.
std::vector<Hash> ChunksNotInOutputs(const CheckpointsToKeep& offered) {
  std::unordered_set<Hash> saved;
  for (const FileRef& file : offered.outputs) {
    if (const auto blobs = FileReader(*offered.own_blobs, file, offered.task).ListBlobs()) {
      saved.insert(blobs->begin(), blobs->end());
    }
  }
  std::vector<Hash> chunks = offered.ranking.chunks;
  std::erase_if(chunks, [&](const Hash& chunk) { return saved.contains(chunk); });
  return chunks;
}

}  // namespace

std::chrono::nanoseconds PatienceWithCheckpoints(std::chrono::nanoseconds work, bool passed) {
  constexpr std::chrono::nanoseconds kLeast = std::chrono::seconds(2);
  constexpr std::chrono::nanoseconds kMost = std::chrono::seconds(30);
  constexpr int kWorkPerWait = 20;
  return passed ? kLeast : std::min(kLeast + work / kWorkPerWait, kMost);
}

std::uint64_t CheckpointBudgetBytes(std::chrono::nanoseconds work, bool passed) {
  if (work < (passed ? kShortestKeptIfPassed : kShortestKeptIfFailed)) return 0;
  const double rate = passed ? kBytesPerSecondIfPassed : kBytesPerSecondIfFailed;
  return static_cast<std::uint64_t>(rate * std::chrono::duration<double>(work).count());
}

Result<CheckpointPack> WriteCheckpointPack(const CheckpointsToKeep& offered, BlobSink& sink,
                                           const std::stop_token& enough) {
  CountingSink counted(sink);
  PackWriter writer(counted);
  const auto has_room = [&] { return counted.size_bytes() < offered.budget_bytes && !enough.stop_requested(); };
  const auto add = [&](CheckpointSeries::Entry& checkpoint) -> Result<bool> {
    for (const Hash& hash : checkpoint.ListBlobs()) {
      if (!has_room()) return false;
      TRY(writer.AddBlob(checkpoint, {.hash = hash}));
    }
    return true;
  };

  CheckpointList list{.outputs = offered.outputs};
  for (const auto& checkpoint : offered.ranking.checkpoints) {
    if (!TRY(add(*checkpoint))) break;
    list.checkpoints.push_back(checkpoint->head());
  }
  if (list.checkpoints.empty()) return Fail(ErrorKind::kNotFound, "no checkpoint fits");
  for (const Hash& chunk : ChunksNotInOutputs(offered)) {
    if (!has_room()) break;
    if (const auto blob = offered.own_blobs->Get({.hash = chunk, .origin = offered.task}))
      TRY(writer.Put(blob->bytes()));
  }
  const FileRef listed = TRY(WriteFile(writer, Encode(list)));
  return CheckpointPack{.pack = TRY(std::move(writer).Finish()), .list = listed};
}

}  // namespace tine
