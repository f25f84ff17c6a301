// One file that holds a whole run. docs/formats/export.md describes it.
#pragma once

#include <filesystem>
#include <ostream>
#include <set>
#include <unordered_map>

#include "base/fd.h"
#include "data/store/memory_blobs.h"
#include "tools/client/local_file.h"
#include "tools/replay/saved_run.h"

namespace tine {

// A trail has one copy, whose node may fail at any moment. Once the export has begun that is an error, unless the trail
// was first copied to a temporary file.
enum class ExportedTrail : std::uint8_t { kNone, kStreamed, kCopiedFirst };

// The exports in a backup leave out their large programs and inputs, which are beside them, once for all runs.
enum class ExportKind : bool { kWhole, kInBackup };
std::set<FileRef> FilesKeptApart(const RunSpec& spec);
std::filesystem::path PathInBackup(const std::filesystem::path& backup, const FileRef& file);

Result<> WriteContents(BlobSource& source, const FileRef& file, std::ostream& out);
// The trail is left out if any of it cannot be read, or copied. The caller checks `out` for errors.
Result<> WriteExport(SavedRun& saved, ExportKind kind, ExportedTrail trail, std::ostream& out);

// Those files of one backup that have been checked, so that the next run need not read them again.
struct CheckedFiles {
  std::set<FileRef> refs;
  std::uint64_t bytes = 0;
  LocalFiles blobs;
};

// An export file that has been checked to its last byte, as the source of the run's blobs. Nothing in it names a path.
class ExportFile : public BlobSource {
 public:
  // It writes nothing. Every error is kBadInput. `apart` must outlive the result, and serve no other meanwhile.
  static Result<ExportFile> Open(const std::filesystem::path& path, CheckedFiles& apart);
  // Checks only that, and the file's size.
  static Result<Manifest> ManifestIn(const std::filesystem::path& path);

  const Manifest& manifest() const { return manifest_; }
  Result<Blob> Get(const Ref& ref) override;

 private:
  struct Extent {
    std::uint64_t offset = 0;
    std::size_t size = 0;
  };

  Result<> Check(const std::filesystem::path& folder);
  Result<> ReadManifest();
  Result<> ScanFile(const FileRef& file);
  Result<> ScanApart(const FileRef& file, const std::filesystem::path& folder);
  Result<Bytes> Take(std::uint64_t size);

  Fd fd_;
  std::uint64_t size_ = 0;
  std::uint64_t position_ = 0;
  Manifest manifest_;
  std::unordered_map<Hash, Extent> chunks_;
  MemoryBlobs indexes_;
  ExportKind kind_ = ExportKind::kWhole;
  CheckedFiles* apart_ = nullptr;
};

}  // namespace tine
