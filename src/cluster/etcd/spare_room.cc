#include "cluster/etcd/spare_room.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

#include "base/fd.h"

namespace tine::etcd {
namespace {

constexpr off_t kLeastGrowthBytes = 8 << 20;
constexpr off_t kBallastBytes = 4 << 20;
constexpr off_t kBallastStepBytes = 1 << 20;  // A vault may take each before etcd does.
constexpr off_t kPlentyBytes = 32 << 20;

off_t AvailableBytes(const Fd& file) {
  struct statvfs disk{};
  return fstatvfs(file.get(), &disk) == 0 ? static_cast<off_t>(disk.f_bavail * disk.f_frsize) : 0;
}

struct stat StatusOf(const Fd& file) {
  struct stat status{};
  fstat(file.get(), &status);
  return status;
}

void Allocate(const Fd& file, int mode, off_t bytes) {
  const off_t lacking = bytes - StatusOf(file).st_blocks * S_BLKSIZE;
  if (lacking > 0 && AvailableBytes(file) >= lacking + kPlentyBytes) fallocate(file.get(), mode, 0, bytes);
}

void LinkNextLog(const std::filesystem::path& log_folder, const std::filesystem::path& second_name) {
  for (const char* name : {"0.tmp", "1.tmp"}) {  // etcd uses them in turn.
    std::error_code ignored;
    const std::filesystem::path file = log_folder / name;
    if (!std::filesystem::exists(file, ignored)) continue;
    if (std::filesystem::equivalent(file, second_name, ignored)) return;
    std::filesystem::remove(second_name, ignored);
    return std::filesystem::create_hard_link(file, second_name, ignored);
  }
}

}  // namespace

void SpareRoom::Keep() const {
  const Result<Fd> grows = Fd::Open(database, O_WRONLY);
  if (!grows) return;
  LinkNextLog(log_folder, next_log);
  const off_t size = StatusOf(*grows).st_size;
  Allocate(*grows, FALLOC_FL_KEEP_SIZE, size + size / 2 + kLeastGrowthBytes);
  if (const Result<Fd> file = Fd::Open(ballast, O_WRONLY | O_CREAT)) Allocate(*file, 0, kBallastBytes);
}

void SpareRoom::GiveWay() const {
  const Result<Fd> file = Fd::Open(ballast, O_WRONLY);
  if (!file || AvailableBytes(*file) >= kBallastStepBytes) return;
  std::ignore = ftruncate(file->get(), std::max<off_t>(StatusOf(*file).st_size - kBallastStepBytes, 0));
}

void SpareRoom::ReleaseNextLog() const { unlink(next_log.c_str()); }

void SpareRoom::Release() const {
  const Result<Fd> file = Fd::Open(database, O_WRONLY);
  if (!file || flock(file->get(), LOCK_EX | LOCK_NB) != 0) return;  // etcd locks it.
  std::ignore = ftruncate(file->get(), StatusOf(*file).st_size);
  unlink(ballast.c_str());
  ReleaseNextLog();
}

}  // namespace tine::etcd
