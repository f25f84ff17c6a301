#include "tools/client/long_files.h"

#include <unordered_set>

#include "execute/task/coverage_sum.h"

namespace tine {

void LongFiles::Add(const std::map<std::string, OutputFile>& files) {
  may_save_ &= !files.contains(kCoverageSumName);  // That is worth compressing. See SaveOutputs.
  for (const auto& [name, file] : files) {
    if (file.contents.size > Spool::kMostBytesOfShortFile) makers_.try_emplace(file.contents, file.maker);
  }
}

const std::set<FileRef>& LongFiles::Save(BlobSource& source, const std::stop_token& stop) {
  spool_.Close();
  if (std::exchange(may_save_, false)) std::ignore = TrySave(source, stop);  // The other way will meet the error too.
  return saved_;
}

Result<> LongFiles::TrySave(BlobSource& source, const std::stop_token& stop) {
  std::set<FileRef> files;
  std::map<Hash, std::uint64_t> spooled;
  for (const auto& [file, maker] : makers_) {
    std::unordered_set<Hash> rest;
    for (const Hash& hash : TRY(FileReader(source, file, maker).ListBlobs())) {
      if (const std::optional<std::uint64_t> position = spool_.PositionOf(hash)) {
        spooled.emplace(hash, *position);
        files.insert(file);
      } else {
        rest.insert(hash);
      }
    }
    if (!files.contains(file)) continue;
    for (const Hash& hash : rest) {
      if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "the run was stopped");
      if (TRY(vault_.Put(TRY(source.Get({hash, maker})).bytes())) != hash) {
        return Fail(ErrorKind::kUnavailable, "an output file has changed in memory");
      }
    }
  }
  if (files.empty()) return {};
  std::vector<std::uint64_t> taken = TRY(vault_.TakeOver(spool_.Close(), spooled));
  // The spool may have lain on the disk for hours, and only now can a task still make its chunks again.
  for (const FileRef& file : files) {
    if (TRY(vault_.ReadBack(file))) saved_.insert(file);
  }
  spool_.KeepOnly(std::move(taken));
  return {};
}

}  // namespace tine
