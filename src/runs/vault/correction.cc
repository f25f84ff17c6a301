#include "runs/vault/correction.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/fd.h"
#include "runs/vault/checked_pages.h"
#include "runs/vault/write_ahead_log.h"

namespace tine {
namespace {

Result<std::uint64_t> SizeOf(const Fd& file) {
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return FailWithErrno("cannot measure the index");
  return status.st_size;
}

Result<std::size_t> CorrectPages(const Fd& file, std::uint64_t first_offset, std::uint64_t stride) {
  const std::uint64_t size = TRY(SizeOf(file));
  std::size_t count = 0;
  Bytes page(kIndexPageBytes);
  for (std::uint64_t offset = first_offset; offset + page.size() <= size; offset += stride) {
    TRY(file.ReadAt(offset, page));
    if (UnsealPage(page) != Checksum::Finding::kCorrected) continue;
    SealPage(page);
    TRY(file.WriteAt(offset, page));
    ++count;
  }
  return count;
}

Result<std::size_t> CorrectLogHeaders(const Fd& log) {
  const std::uint64_t end = TRY(SizeOf(log));
  Bytes buffer;
  const LogSurvey survey = TRY(SurveyLog([&](std::uint64_t offset, std::size_t size) -> Result<MutableByteView> {
    buffer.resize(offset + size <= end ? size : 0);
    TRY(log.ReadAt(offset, buffer));
    return buffer;
  }));
  for (const auto& [offset, header] : survey.corrected) TRY(log.WriteAt(offset, header));
  return survey.corrected.size();
}

Result<> Sync(const Fd& file) { return fsync(file.get()) == 0 ? Result<>() : FailWithErrno("cannot sync the index"); }

}  // namespace

Result<std::size_t> CorrectInPlace(const std::filesystem::path& database) {
  const Fd pages = TRY(Fd::Open(database, O_RDWR));
  std::size_t count = TRY(CorrectPages(pages, 0, kIndexPageBytes));
  TRY(Sync(pages));
  Result<Fd> opened = Fd::Open(database.native() + "-wal", O_RDWR);
  if (!opened && opened.error().kind == ErrorKind::kNotFound) return count;
  const Fd log = TRY(std::move(opened));
  count += TRY(CorrectPages(log, kLogHeaderBytes + kLogFrameBytes - kIndexPageBytes, kLogFrameBytes));
  count += TRY(CorrectLogHeaders(log));
  TRY(Sync(log));
  return count;
}

}  // namespace tine
