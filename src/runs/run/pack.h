// A pack is one file that stands for many small ones: their blobs, compressed, and then an index of those. Vaults
// store, prove and repair it like any other file, and never look inside. docs/formats/run.md has the layout.
#pragma once

#include <list>
#include <memory>
#include <unordered_map>
#include <unordered_set>

#include "data/store/file.h"

struct ZSTD_CCtx_s;

namespace tine {

inline constexpr unsigned kPackGroupsOfEachKind = 16;

// A cluster keeps a run's packs in groups, each on three nodes of its own.
enum class PackGroup : std::uint8_t {
  kWithRecord,
  kFirstPassed,  // For the files of tasks that passed, which a replay can make again.
  kFirstOther = kFirstPassed + kPackGroupsOfEachKind,  // For all others.
  kLast = kFirstOther + kPackGroupsOfEachKind - 1,
};

inline bool IsOfPassedTasks(PackGroup group) {
  return group >= PackGroup::kFirstPassed && group < PackGroup::kFirstOther;
}

// Which set of holders it has. The kinds share them, and the first is the record's, so a small run is on three nodes.
inline unsigned SetOf(PackGroup group) {
  return group == PackGroup::kWithRecord ? 0 : (std::to_underlying(group) - 1U) % kPackGroupsOfEachKind;
}

struct Pack {
  // A pack is closed once it has this much, before compression. One file is never split, however large it is.
  static constexpr std::uint64_t kFullBytes = 8 << 20;

  FileRef file;
  std::uint64_t index_bytes = 0;  // At the end of the file.
  PackGroup group = PackGroup::kWithRecord;
  TINE_FIELDS(file, index_bytes, group)
  TINE_ADDED_FIELDS()
  bool operator==(const Pack&) const = default;
  bool Valid() const { return index_bytes > 0 && index_bytes <= file.size; }
};

// Blobs that are compressed together, and so read together.
struct PackFrame {
  std::uint32_t stored_bytes = 0;
  std::vector<std::pair<Hash, std::uint32_t>> blobs;  // With their sizes.
  TINE_FIELDS(stored_bytes, blobs)
};

// Each distinct blob is stored once. It holds one frame in memory, and the index.
class PackWriter : public BlobSink {
 public:
  explicit PackWriter(BlobSink& sink);

  Result<Hash> Put(ByteView bytes) override;
  Result<> AddBlob(BlobSource& source, const Ref& ref);
  // `origin` is that of its blobs.
  Result<> AddFile(BlobSource& source, const FileRef& file, const TaskId& origin);
  bool is_full() const { return raw_bytes_ >= Pack::kFullBytes; }
  Result<Pack> Finish() &&;

 private:
  Result<> Add(const Hash& hash, ByteView bytes);
  Result<> CloseFrame();

  FileWriter file_;
  std::shared_ptr<ZSTD_CCtx_s> compressor_;
  std::unordered_set<Hash> added_;
  std::uint64_t raw_bytes_ = 0;
  std::vector<PackFrame> frames_;
  PackFrame open_frame_;
  Bytes open_bytes_;
};

// Reads only the index and the frames that are asked for. Not thread-safe; `source` must outlive it.
class PackReader : public BlobSource {
 public:
  // It keeps up to `cache_bytes` of the frames that it has read, and two at least.
  static Result<PackReader> Open(BlobSource& source, const Pack& pack, std::uint64_t cache_bytes = 0);

  bool Contains(const Hash& hash) const { return places_.contains(hash); }
  // kNotFound if it is not in the pack, and kBadInput if that is malformed.
  Result<Blob> Get(const Ref& ref) override;

 private:
  struct Frame {
    std::uint64_t offset = 0;
    std::uint32_t raw_bytes = 0;
    PackFrame contents;
  };
  struct Place {
    std::uint32_t frame = 0;
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
  };

  PackReader(BlobSource& source, const FileRef& file) : source_(&source), file_(file) {}
  Result<Blob> ReadFrame(const Frame& frame);

  BlobSource* source_;
  FileRef file_;
  std::vector<Frame> frames_;
  std::unordered_map<Hash, Place> places_;
  std::size_t most_cached_ = 0;
  std::list<std::pair<std::uint32_t, Blob>> cached_;  // By frame, the latest first.
};

}  // namespace tine
