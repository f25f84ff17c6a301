// One file that holds a whole run. docs/formats/export.md describes it.
#pragma once

#include <filesystem>
#include <map>
#include <ostream>
#include <set>
#include <unordered_map>

#include "base/fd.h"
#include "data/store/memory_blobs.h"
#include "tools/replay/saved_run.h"

namespace tine {

// A trail has one copy, whose node may fail at any moment. Once the export has begun that is an error, unless the trail
// was first copied to a temporary file.
enum class ExportedTrail : std::uint8_t { kNone, kStreamed, kCopiedFirst };

// The exports in a backup leave out their large programs and inputs, which are beside them, once for all runs.
enum class ExportKind : bool { kWhole, kInBackup };
std::set<FileRef> FilesKeptApart(const RunSpec& spec);
std::filesystem::path PathInBackup(const std::filesystem::path& backup, const FileRef& file);
// Reads all of it. One that cannot be read is not whole.
bool IsWholeInBackup(const std::filesystem::path& backup, const FileRef& file);

Result<> WriteContents(BlobSource& source, const FileRef& file, std::ostream& out);
// The trail is left out if any of it cannot be read, or copied. The caller checks `out` for errors.
// It refuses a run whose description an import would refuse.
Result<> WriteExport(SavedRun& saved, ExportKind kind, ExportedTrail trail, std::ostream& out);

// Those files of one backup that have been checked, so that the next run need not read them again.
struct CheckedFiles {
  std::map<FileRef, std::vector<Hash>> chunks;
  std::uint64_t memory_bytes = 0;
};

// An export file that has been checked to its last byte, as the source of the run's blobs. Nothing in it names a path.
class ExportFile : public BlobSource {
 public:
  // It writes nothing, and keeps one descriptor. Every error is kBadInput.
  static Result<ExportFile> Open(const std::filesystem::path& path, CheckedFiles& apart);
  // Checks each byte of that one file against its hash, but not what the bytes mean, nor the files kept apart.
  static Result<ExportFile> CheckHashes(const std::filesystem::path& path);
  // Checks what has just been written as Open would, but takes the files kept apart from `original`.
  static Result<Manifest> ReadBack(const std::filesystem::path& path, BlobSource& original);

  const Manifest& manifest() const { return manifest_; }
  ExportKind kind() const { return kind_; }
  Result<Blob> Get(const Ref& ref) override;

 private:
  struct Extent {
    std::uint64_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t apart = 0;  // A place in `apart_paths_`, from 1; or 0 for the export itself.
  };

  Result<> Scan(Fd fd);
  Result<> ReadManifest();
  Result<> ScanApart(const std::filesystem::path& folder, CheckedFiles& checked);
  // False unless they make up that file.
  Result<bool> AddChunks(const FileRef& file, const std::vector<Hash>& hashes, Extent first);
  Result<> CheckContents();
  // Moves past that many bytes, and gives their offset.
  Result<std::uint64_t> Skip(std::uint64_t size);
  Result<Bytes> Take(std::uint64_t size);

  Fd fd_;
  std::uint64_t size_ = 0;
  std::uint64_t position_ = 0;
  Manifest manifest_;
  std::unordered_map<Hash, Extent> chunks_;
  MemoryBlobs indexes_;
  ExportKind kind_ = ExportKind::kWhole;
  std::vector<std::filesystem::path> apart_paths_;
  BlobSource* original_ = nullptr;
};

}  // namespace tine
