#include "compute/trail/format.h"

namespace tine {

Result<> TrailWriter::AddEvents(ByteView encoded) { return Append(journal_, encoded); }

Result<> TrailWriter::AddBlob(const Hash& hash, ByteView bytes) {
  TRY(Append(index_, Encode(TrailIndexEntry{hash, static_cast<std::uint32_t>(bytes.size())})));
  return Append(blobs_, bytes);
}

Result<> TrailWriter::Append(FileWriter& file, ByteView bytes) {
  if (size_bytes_ == 0) {
    TRY(journal_.Append({&kTrailVersion, 1}));
    ++size_bytes_;
  }
  size_bytes_ += bytes.size();
  return file.Append(bytes);
}

Result<Trail> TrailWriter::Finish() && {
  return Trail{TRY(std::move(journal_).Finish()), TRY(std::move(index_).Finish()), TRY(std::move(blobs_).Finish())};
}

}  // namespace tine
