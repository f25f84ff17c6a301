#include "tools/client/shown_folder.h"

#include <unistd.h>

#include "base/small_file.h"
#include "base/worker_pool.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

constexpr const char* kList = "pieces";
constexpr std::uint8_t kListVersion = 1;
constexpr std::size_t kSyncsAtOnce = 64;

bool IsAbsent(const std::filesystem::path& path) { return access(path.c_str(), F_OK) != 0 && errno == ENOENT; }

}  // namespace

ShownFolder::ShownFolder(const Home& home, RunId run) : folder_(home.nodes_folder() / (ToString(run) + kExtension)) {}

Result<Hash> ShownFolder::Put(ByteView bytes) {
  const Hash hash = HashBytes(bytes);
  if (written_.empty()) TRY(MakePrivateFolder(folder_.parent_path()));
  if (written_.empty()) TRY(MakeSyncedFolder(folder_));
  if (written_.contains(hash)) return hash;
  TRY(WriteSmallFile(folder_ / hash.Hex(), AsText(bytes)));
  written_.insert(hash);
  unsynced_.insert(hash);
  return hash;
}

Result<Blob> ShownFolder::Get(const Ref& ref) {
  const std::filesystem::path path = folder_ / ref.hash.Hex();
  const std::string bytes = IsAbsent(path) ? std::string() : TRY(ReadSmallFile(path));
  if (HashBytes(AsBytes(bytes)) != ref.hash) return Fail(ErrorKind::kNotFound, "{} is lost", path.native());
  return Blob(ToBytes(AsBytes(bytes)));
}

Result<> ShownFolder::Commit(const std::vector<ShownPiece>& pieces) {
  TRY(MakePrivateFolder(folder_.parent_path()));
  // Many at once take far less time than each as it is written.
  const std::vector<Hash> fresh(unsynced_.begin(), unsynced_.end());
  std::vector<Result<>> synced(fresh.size());
  ForEachInParallel(fresh.size(), kSyncsAtOnce,
                    [&](std::size_t i) { synced[i] = SyncFolder(folder_ / fresh[i].Hex()); });
  for (const Result<>& one : synced) TRY(one);
  if (!unsynced_.empty()) TRY(SyncFolder(folder_));
  unsynced_.clear();
  std::map<FileRef, std::vector<Hash>> blobs_of;
  std::set<Hash> wanted;
  for (const ShownPiece& piece : pieces) {
    const auto known = blobs_of_.find(piece.bytes);
    blobs_of[piece.bytes] = known != blobs_of_.end() ? known->second : TRY(FileReader(*this, piece.bytes).ListBlobs());
    wanted.insert(blobs_of[piece.bytes].begin(), blobs_of[piece.bytes].end());
  }
  TRY(WriteSyncedFile(folder_ / kList, AsText(Encode(kListVersion, pieces))));
  for (const Hash& hash : written_) {
    if (!wanted.contains(hash)) unlink((folder_ / hash.Hex()).c_str());
  }
  written_ = std::move(wanted);
  blobs_of_ = std::move(blobs_of);
  return {};
}

Result<> ShownFolder::LoadInto(ShownText& shown) {
  if (IsAbsent(folder_ / kList)) return {};
  const std::string list = TRY(ReadSmallFile(folder_ / kList));
  if (list.empty() || list[0] != kListVersion) return {};
  const auto pieces = Decode<std::vector<ShownPiece>>(AsBytes(list).subspan(1), "list of shown text");
  for (const ShownPiece& piece : pieces.value_or(std::vector<ShownPiece>())) {
    const Result<> loaded = shown.Load({&piece, 1}, *this);
    if (!loaded && loaded.error().kind == ErrorKind::kUnavailable) return loaded;
  }
  return {};
}

}  // namespace tine
