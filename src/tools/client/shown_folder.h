#pragma once

#include <set>

#include "compute/engine/shown_text.h"
#include "tools/client/home.h"

namespace tine {

// Where a run without a cluster saves its ShownText. A home's vault frees nothing while a run goes on, so each save
// there would take more of the disk. It is synced before it is shown.
class ShownFolder final : public BlobSink, public BlobSource {
 public:
  static constexpr const char* kExtension = ".shown";

  ShownFolder(const Home& home, RunId run);

  Result<Hash> Put(ByteView bytes) override;
  Result<Blob> Get(const Ref& ref) override;  // From any thread.
  // Replaces what it had in one step. It keeps only their blobs.
  Result<> Commit(const std::vector<ShownPiece>& pieces);
  // Leaves out any piece that has been lost.
  Result<> LoadInto(ShownText& shown);

 private:
  const std::filesystem::path folder_;
  std::set<Hash> written_;
  std::set<Hash> unsynced_;
  std::map<FileRef, std::vector<Hash>> blobs_of_;  // The last pieces.
};

}  // namespace tine
