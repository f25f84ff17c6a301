#include "execute/task/checkpoint_codec.h"

#include "base/error_code.h"
#include "execute/task/runner.h"

namespace tine {
namespace {

constexpr std::size_t kListBytes = 256 * sizeof(Hash);

ByteView BytesOfAll(std::span<const Hash> hashes) {
  return {reinterpret_cast<const std::uint8_t*>(hashes.data()), hashes.size_bytes()};
}

void ForEachPiece(ByteView bytes, std::size_t most_bytes, auto visit) {
  for (std::size_t at = 0; at < bytes.size(); at += most_bytes) {
    visit(bytes.subspan(at, std::min(most_bytes, bytes.size() - at)));
  }
}

}  // namespace

Error BadCheckpoint(std::string_view why) {
  return Fail(ErrorKind::kBadInput, ErrorCode::kBadCheckpoint, "its checkpoint {}", why).error();
}

Hash LabelOf(const Checkpoint& head, const RunContext& run, const TaskSpec& task) {
  JobSpec job = run.job;
  job.test_files = {};  // The list names them, and a cluster's nodes are not told.
  return HashWithAddedFields("checkpoint", head.build, head.heap_grants, head.work, run.cache.account().run(), job,
                             HashValues("task", task.fork, task.index));
}

Hash CheckpointWriter::AddBlob(ByteView bytes) {
  if (is_estimating()) added_bytes_ += bytes.size();
  if (is_estimating() || !status_) return {};
  const Hash hash = HashBytes(bytes);
  if (Retain(hash)) return hash;
  added_bytes_ += bytes.size();
  status_ = keeper_->Add(hash, Blob(ToBytes(bytes)));
  return hash;
}

void CheckpointWriter::AddOwnBlob(const Hash& hash, bool is_chunk) {
  RunCache& cache = blobs_.cache();
  if (is_estimating()) {
    const std::optional<Blob> blob = cache.IsInMemory(hash) ? cache.Find(hash) : std::nullopt;
    const std::uint64_t size_bytes = blob ? blob->bytes().size() : kBlockBytes;
    added_bytes_ += size_bytes;
    if (is_chunk) estimated_chunk_bytes_ += size_bytes;
    return;
  }
  if (!status_ || (is_chunk ? keeper_->RetainChunk(hash) : Retain(hash))) return;
  std::optional<Blob> blob = cache.Find(hash);
  if (!blob && is_chunk && blobs_.has_earlier_chunks()) return;  // It was left out of the one that this went on from.
  if (!blob) {
    status_ = Fail(ErrorKind::kUnavailable, "one of the task's blobs cannot be read back");
    return;
  }
  added_bytes_ += blob->bytes().size();
  status_ = is_chunk ? keeper_->AddChunk(hash, *std::move(blob)) : keeper_->Add(hash, *std::move(blob));
}

void CheckpointWriter::Note(Result<> step) {
  if (status_) status_ = std::move(step);
}

void CheckpointWriter::PutBlobOf(const Ref& ref) {
  if (ref.origin == blobs_.task()) AddOwnBlob(ref.hash, /*is_chunk=*/false);
}

void CheckpointWriter::PutBytes(ByteView bytes) {
  const bool stands_alone = bytes.size() >= kLeastPartBytes;
  if (stands_alone) EndPart();
  part_.Put(bytes);
  if (stands_alone) EndPart();
}

void CheckpointWriter::EndPart() {
  const Bytes part = std::exchange(part_, Encoder()).Take();
  ForEachPiece(part, kMaxBlobBytes, [&](ByteView piece) { parts_.push_back(AddBlob(piece)); });
}

Result<Hash> CheckpointWriter::Finish() {
  EndPart();
  std::vector<Hash> lists;
  ForEachPiece(BytesOfAll(parts_), kListBytes, [&](ByteView list) { lists.push_back(AddBlob(list)); });
  if (BytesOfAll(lists).size() > kMaxBlobBytes) return Fail(ErrorKind::kBadInput, "the task's tables are too large");
  const Hash contents = AddBlob(BytesOfAll(lists));
  TRY(status_);
  return contents;
}

CheckpointReader::CheckpointReader(AttemptBlobs& blobs, BlobSource& source)
    : blobs_(blobs), source_(source), room_bytes_(blobs.cache().account().budget().limit_bytes() / 4) {}

Result<> CheckpointReader::OpenAs(const Checkpoint& head, const Hash& label) {
  if (head.build != OwnBuild()) return std::unexpected(BadCheckpoint("was taken by another build of Tine"));
  Hash found;
  if (!Open(head.contents) || !Get(found)) return std::unexpected(error());
  if (found != label || head.work.count() < 0) return std::unexpected(BadCheckpoint("is another task's"));
  return {};
}

bool CheckpointReader::Open(const Hash& contents) {
  const auto read = [this](ByteView hashes) { return ReadListed(hashes); };
  std::optional<Bytes> parts = read(contents.bytes).and_then(read).and_then(read);
  if (!parts) return false;
  parts_ = *std::move(parts);
  decoder_ = Decoder(parts_);
  return true;
}

std::optional<Bytes> CheckpointReader::ReadListed(ByteView hashes) {
  Bytes all;
  for (Decoder list(hashes); !list.done();) {
    Hash hash;
    const std::optional<Blob> blob = list.Get(hash) ? ReadBlob(hash) : std::nullopt;
    if (!blob || blob->bytes().empty() || !Afford(blob->bytes().size())) return std::nullopt;
    Append(all, blob->bytes());
  }
  return all;
}

std::optional<Blob> CheckpointReader::ReadBlob(const Hash& hash) {
  Result<Blob> blob = source_.Get({.hash = hash});
  if (blob && blob->bytes().size() <= kMaxBlobBytes && HashBytes(blob->bytes()) == hash) return *std::move(blob);
  error_ = BadCheckpoint(blob ? "is damaged" : "cannot be read: " + blob.error().message);
  return std::nullopt;
}

std::optional<std::size_t> CheckpointReader::RestoreOwnBlob(const Hash& hash) {
  // Once for each mention, since the cache lets go of a blob that was made only once.
  const std::optional<Blob> blob = ReadBlob(hash);
  if (!blob) return std::nullopt;
  if (const Result<Hash> put = blobs_.Put(blob->bytes()); !put) {
    error_ = put.error();
    return std::nullopt;
  }
  return last_own_blob_bytes_ = blob->bytes().size();
}

bool CheckpointReader::RestoreChunk(const Hash& hash, std::size_t size_bytes) {
  return (blobs_.has_earlier_chunks() && size_bytes == kChunkBytes) || RestoreOwnBlob(hash) == size_bytes;
}

bool CheckpointReader::Note(Result<> step) {
  if (!step) error_ = step.error();
  return step.has_value();
}

Error CheckpointReader::error() const { return error_.value_or(BadCheckpoint("is malformed")); }

bool CheckpointReader::GetBlobOf(const Ref& ref) {
  if (ref.origin == blobs_.task()) return RestoreOwnBlob(ref.hash).has_value();
  return !blobs_.task().Contains(ref.origin);  // It has no children yet.
}

bool CheckpointReader::GetFrees(FreeLog& log) {
  std::vector<Freed> frees;
  if (!Get(frees)) return false;
  for (const Freed& freed : frees) log.Add(freed);
  return true;
}

bool CheckpointReader::FitsItsMask(const Edit& edit) const {
  if (const Ref* ref = edit.bytes.ref()) {
    return ref->origin != blobs_.task() || last_own_blob_bytes_ == edit.value_bytes();
  }
  const std::size_t size = edit.value_bytes();
  return size == 0 || size == kBlockBytes || size == edit.mask.count();
}

bool CheckpointReader::Afford(std::size_t size_bytes) {
  if (size_bytes <= room_bytes_) {
    room_bytes_ -= size_bytes;
    return true;
  }
  error_ = BadCheckpoint("has tables that are too large for this node");
  return false;
}

}  // namespace tine
