// One file that holds a whole run. docs/formats/export.md describes it.
#pragma once

#include <filesystem>
#include <ostream>
#include <unordered_map>

#include "base/fd.h"
#include "data/store/memory_blobs.h"
#include "tools/replay/saved_run.h"

namespace tine {

// A trail has one copy, whose node may fail at any moment. Once the export has begun that is an error, unless the trail
// was first copied to a temporary file.
enum class ExportedTrail : std::uint8_t { kNone, kStreamed, kCopiedFirst };

// The trail is left out if any of it cannot be read, or copied. The caller checks `out` for errors.
Result<> WriteExport(SavedRun& saved, ExportedTrail trail, std::ostream& out);

// An export file that has been checked to its last byte, as the source of the run's blobs. Nothing in it names a path.
class ExportFile : public BlobSource {
 public:
  // It writes nothing. Every error is kBadInput.
  static Result<ExportFile> Open(const std::filesystem::path& path);

  const Manifest& manifest() const { return manifest_; }
  Result<Blob> Get(const Ref& ref) override;

 private:
  struct Extent {
    std::uint64_t offset = 0;
    std::size_t size = 0;
  };

  Result<> Check();
  Result<> ReadManifest();
  Result<> ScanFile(const FileRef& file);
  Result<Bytes> Take(std::uint64_t size);

  Fd fd_;
  std::uint64_t size_ = 0;
  std::uint64_t position_ = 0;
  Manifest manifest_;
  std::unordered_map<Hash, Extent> chunks_;
  MemoryBlobs indexes_;
};

}  // namespace tine
