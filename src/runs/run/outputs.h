// Between a run's /out files and what is stored for them: packs, or else the files themselves.
#pragma once

#include <set>
#include <unordered_map>

#include "runs/run/record.h"

namespace tine {

// So few cost little one by one, and runs that make the same file then share it.
inline constexpr std::size_t kMostUnpackedFiles = 16;

// Packs that have been saved already, and the files that are whole in each.
struct PackedFiles {
  struct ByRoot {
    std::size_t operator()(const FileRef& file) const noexcept { return std::hash<Hash>()(file.root); }
  };

  std::vector<Pack> packs;
  std::unordered_map<FileRef, std::size_t, ByRoot> pack_of;  // A position in `packs`.
  std::vector<KeptCheckpoints> checkpoints;
  std::set<FileRef> unpacked;  // Saved already, as they are.

  void Add(const Pack& pack, std::span<const FileRef> files);
  // Forgets each file of a task that failed, if its bytes are only in the pack of one that passed, which may be let go.
  void ForgetWhatMustNotExpire(const TaskResult& root);
  bool Has(const FileRef& file) const { return file.size == 0 || pack_of.contains(file) || unpacked.contains(file); }
};

// Writes it to `sink` as a file of its own, and checks its hash.
Result<> CopyOutput(const OutputFile& file, BlobSource& source, BlobSink& sink);

// Makes these the record's files. Those that `packed` lacks are read from `source` and written to `sink`: in new packs
// of `group`, unless they are only a few. The record names no pack that has neither a file of its nor checkpoints.
Result<> SaveOutputs(const std::map<std::string, OutputFile>& files, PackedFiles packed, BlobSource& source,
                     BlobSink& sink, RunRecord& record, PackGroup group = PackGroup::kWithRecord);

// The record's files in the order in which they are quickest to read, which is pack by pack.
std::vector<const RunRecord::NamedFile*> InReadingOrder(const RunRecord& record);

// Reads a record's /out files as if none were packed, and whatever else `stored` has. Not thread-safe.
class UnpackedBlobs : public BlobSource {
 public:
  using SourceOf = std::function<std::shared_ptr<BlobSource>(PackGroup)>;

  // `source_of`, if given, is a quicker way than `stored` to the packs of one group.
  // With `files_expired` it never looks in the packs of tasks that passed.
  UnpackedBlobs(const RunRecord& record, std::shared_ptr<BlobSource> stored, SourceOf source_of = {},
                bool files_expired = false);

  // A file's other blobs can be read at any time after its root, which FileReader asks for first.
  Result<Blob> Get(const Ref& ref) override;
  void Prefetch(std::span<const Ref> refs) override;

 private:
  struct OpenPack {
    std::size_t pack;
    std::shared_ptr<BlobSource> source;
    PackReader reader;
  };
  using Key = std::size_t;  // The start of a hash.
  struct Root {
    Key key;
    std::uint64_t file_bytes;
    std::uint32_t pack;
    bool is_noted = false;  // In `inner_keys_`.
    auto operator<=>(const Root&) const = default;
  };

  Result<> NoteBlobsBelow(const Hash& hash, Root& root);
  // Makes it the latest. The result is valid until the next call.
  Result<PackReader*> Open(std::size_t pack);
  std::list<OpenPack>::iterator FindOpen(const Hash& hash);
  std::span<Root> RootsLike(const Hash& hash);
  std::vector<std::size_t> PacksThatMayHave(const Hash& hash);

  const std::shared_ptr<BlobSource> stored_;
  const SourceOf source_of_;
  const std::vector<Pack> packs_;
  std::vector<Root> roots_;   // Sorted.
  std::list<OpenPack> open_;  // The latest first.
  // By pack, open or not: the blobs of those of its files whose index has been asked for, sorted.
  std::map<std::size_t, std::vector<Key>> inner_keys_;
};

// Reads every packed file of the record from `stored`. kBadInput, with its name, if one is not whole in its pack.
Result<> CheckPackedFiles(const RunRecord& record, BlobSource& stored);

}  // namespace tine
