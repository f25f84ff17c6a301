#include "cluster/node/room.h"

namespace tine {
namespace {

// Less than this is sent without asking. A vault's index needs about as much for itself.
constexpr std::uint64_t kSmallBytes = 1 << 20;
constexpr std::size_t kHashesPerOffer = 1024;

using FindLacking = std::function<Result<std::vector<Hash>>(std::vector<Hash>)>;

std::uint64_t WithIndex(std::uint64_t bytes) { return bytes + bytes / 256 + kSmallBytes; }

bool MayFit(std::uint64_t bytes, std::uint64_t free_bytes) {
  return bytes <= kSmallBytes || free_bytes >= WithIndex(bytes);
}

Error TooFullFor(std::uint64_t bytes, NodeId node, std::uint64_t free_bytes) {
  return {ErrorKind::kAbort,
          fmt::format("{} cannot save: the disk is full, with {} MiB left where {} are needed; free some "
                      "space, or remove runs with `tine rm` and `tine bin purge`",
                      ToString(node), free_bytes >> 20, (WithIndex(bytes) >> 20) + 1)};
}

// Each blob that is there already, or came earlier, spares at most a chunk. One file's hashes are in memory at a time.
Result<std::uint64_t> LackingBytes(const std::vector<FileRef>& files, BlobSource& source,
                                   const FindLacking& find_lacking) {
  std::vector<Hold::Key> lacking;
  std::vector<Hash> batch;
  const auto ask = [&]() -> Result<> {
    for (const Hash& hash : TRY(find_lacking(std::exchange(batch, {})))) lacking.push_back(Hold::KeyOf(hash.bytes));
    return {};
  };
  for (const FileRef& file : files) {
    for (const Hash& hash : TRY(FileReader(source, file).ListBlobs())) {
      batch.push_back(hash);
      if (batch.size() == kHashesPerOffer) TRY(ask());
    }
  }
  TRY(ask());
  std::ranges::sort(lacking);
  std::vector<bool> is_counted(lacking.size());
  std::uint64_t bytes = 0;
  for (const FileRef& file : files) {
    std::uint64_t spared_bytes = 0;
    for (const Hash& hash : TRY(FileReader(source, file).ListBlobs())) {
      const auto found = std::ranges::equal_range(lacking, Hold::KeyOf(hash.bytes));
      const std::size_t place = found.begin() - lacking.begin();
      if (found.empty() || is_counted[place]) spared_bytes += kChunkBytes;
      if (!found.empty()) is_counted[place] = true;
    }
    bytes += file.size - std::min(file.size, spared_bytes);
  }
  return bytes;
}

}  // namespace

Result<> CheckHasRoom(NodeId node, std::uint64_t free_bytes, std::uint64_t wanted_bytes) {
  if (free_bytes >= wanted_bytes) return {};
  return Fail(ErrorKind::kAbort, "{}'s disk has only {} MiB left", ToString(node), free_bytes >> 20);
}

Failures FindCrampedNodes(Courier& courier, std::span<const NodeId> nodes, std::uint64_t bytes,
                          std::uint64_t spared_bytes) {
  const std::vector<Result<std::uint64_t>> rooms = courier.AskAll(nodes, MeasureRoom());
  Failures failures;
  NoteFailures(nodes, rooms, failures);
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const Result<> has_room = CheckHasRoom(nodes[i], rooms[i].value_or(UINT64_MAX), bytes + spared_bytes);
    if (!has_room) failures.emplace(nodes[i], has_room.error());
  }
  return failures;
}

Failures FindNodesWithoutRoom(Courier& courier, const ClusterView& view, PlacementKey key,
                              std::span<const Member> current, const std::vector<FileRef>& files, BlobSource& source) {
  std::uint64_t most_bytes = 0;
  for (const FileRef& file : files) most_bytes += file.size;
  Failures failures;
  std::set<NodeId> asked;
  while (most_bytes > kSmallBytes) {
    std::vector<NodeId> nodes = NodesOf(Place(view, key, current, failures));
    std::erase_if(nodes, [&](NodeId node) { return !asked.insert(node).second; });
    if (nodes.empty()) break;
    const std::vector<Result<std::uint64_t>> rooms = courier.AskAll(nodes, MeasureRoom());
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (rooms[i].value_or(UINT64_MAX) >= WithIndex(most_bytes)) continue;
      const auto find_lacking = [&](std::vector<Hash> hashes) {
        return courier.Ask(nodes[i], OfferBlobs{std::move(hashes)});
      };
      const std::uint64_t bytes = LackingBytes(files, source, find_lacking).value_or(0);
      if (MayFit(bytes, *rooms[i])) continue;
      failures[nodes[i]] = TooFullFor(bytes, nodes[i], *rooms[i]);
    }
  }
  // Only a job that must wait is worth what those nodes then give up.
  if (!failures.empty() && Place(view, key, current, failures).size() < view.copies()) {
    for (const auto& [node, error] : failures) std::ignore = courier.Ask(node, MeasureRoom{WithIndex(most_bytes)});
  }
  return failures;
}

Result<std::uint64_t> LeastBytesOf(const std::vector<FileRef>& files, BlobSource& source) {
  return LackingBytes(files, source, [](std::vector<Hash> hashes) { return hashes; });
}

Result<> RoomBudget::Take(std::span<const FileRef> files, BlobSource& source) {
  std::vector<FileRef> fresh;
  std::uint64_t bytes = 0;
  for (const FileRef& file : files) {
    if (!taken_.contains(file)) bytes += fresh.emplace_back(file).size;
  }
  const auto find_lacking = [&](std::vector<Hash> hashes) {
    std::erase_if(hashes, [&](const Hash& hash) { return vault_.Contains(hash).value_or(true); });
    return hashes;
  };
  if (!MayFit(bytes, left_bytes_)) bytes = LackingBytes(fresh, source, find_lacking).value_or(0);
  if (!MayFit(bytes, left_bytes_)) return std::unexpected(TooFullFor(bytes, self_, left_bytes_));
  left_bytes_ -= std::min(left_bytes_, bytes);
  taken_.insert(fresh.begin(), fresh.end());
  return {};
}

Result<Hash> TrialSink::Put(ByteView bytes) {
  const Hash hash = HashBytes(bytes);
  if (!seen_.insert(Hold::KeyOf(hash.bytes)).second) return hash;
  distinct_bytes_ += bytes.size();
  if (!TRY(vault_.Contains(hash))) lacking_bytes_ += bytes.size();
  return hash;
}

std::uint64_t TrialSink::room_bytes() const { return WithIndex(lacking_bytes_); }

}  // namespace tine
