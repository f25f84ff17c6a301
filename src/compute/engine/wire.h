// What engines send each other: Mail on Channel::kSchedule, and Cargo on Channel::kBlobs.
#pragma once

#include "compute/engine/checkpoint_file.h"
#include "compute/engine/fold_tree.h"
#include "compute/engine/histories.h"
#include "compute/schedule/messages.h"
#include "data/workspace/range.h"

namespace tine::engine {

inline constexpr std::uint8_t kWireVersion = 7;

// All that one event gave a node to tell another about a run. It is received as one event, so the replies travel
// together too.
struct Mail {
  RunId run{};
  std::vector<schedule::Message> messages;
  std::optional<HistoryFile> history;  // From its lead, as it ends.
  std::optional<Hash> history_wanted;  // From its lead, as it begins. See HistoryExchange.
  std::optional<AgedHistory> history_found;
  TINE_FIELDS(run, messages)
  TINE_ADDED_FIELDS(history, history_wanted, history_found)
};

// The receiver finds out which blobs they are by hashing them. They are views: of the cache, or of the message.
struct BlobCargo {
  static constexpr std::size_t kMostBlobs = 256;

  std::vector<ByteView> blobs;
  std::optional<Hash> head;  // If they are its Companions.
  TINE_FIELDS(blobs, head)
  bool Valid() const {
    return blobs.size() <= kMostBlobs &&
           std::ranges::all_of(blobs, [](ByteView blob) { return blob.size() <= kMaxBlobBytes; });
  }
};

// The sender was about to send these, and found that it no longer has them.
struct Lacking {
  std::vector<Hash> hashes;
  TINE_FIELDS(hashes)
};

// See TaskHost::Retire. It goes down a tree: the receiver passes it on to the nodes in `onward`.
struct Retirement {
  Epoch epoch{};  // The root's. One of a later epoch may be further behind, and still live on these blobs.
  std::vector<Ref> refs;
  bool are_lineage = false;
  std::vector<NodeId> onward;
  TINE_FIELDS(epoch, refs, are_lineage, onward)
};

// For bytes of the file that has the task's checkpoint.
struct CheckpointRequest {
  TaskId task;
  std::vector<Extent> extents;
  Hash name;
  TINE_FIELDS(task, extents, name)
  bool Valid() const { return !task.empty(); }
};

struct CheckpointReply {
  Hash request;
  std::optional<ByteView> bytes;
  TINE_FIELDS(request, bytes)
};

struct Cargo {
  RunId run{};
  std::variant<BlobCargo, FoldRequest, FoldReply, Retirement, Lacking, CheckpointRequest, CheckpointReply> body;
  TINE_FIELDS(run, body)
};

Bytes ToWire(const auto& message, std::size_t likely_bytes = 0) {
  Encoder encoder;
  encoder.Reserve(likely_bytes);
  encoder.Put(kWireVersion);
  encoder.Put(message);
  return std::move(encoder).Take();
}

// Both kinds of message begin with their run.
inline RunId RunOnWire(ByteView bytes) {
  Decoder decoder(bytes);
  std::uint8_t version = 0;
  RunId run{};
  if (!decoder.Get(version)) return {};
  decoder.SkipAddedFields();
  return decoder.Get(run) ? run : RunId();
}

template <class T>
Result<T> FromWire(ByteView bytes) {
  if (bytes.empty() || bytes[0] != kWireVersion) return Fail(ErrorKind::kBadInput, "message of another version");
  return Decode<T>(bytes.subspan(1), "message");
}

}  // namespace tine::engine
