#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "base/fd.h"
#include "base/scratch_folder.h"
#include "runs/vault/host_claim.h"
#include "tools/doctor/checks.h"

namespace tine::doctor {
namespace {

namespace fs = std::filesystem;
using enum Finding::Verdict;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr std::uint64_t kLeastFreeMib = 256;  // A member of etcd sets half of that aside.
constexpr std::uint64_t kWantedFreeMib = 4096;

constexpr std::size_t kSyncs = 15;
// No device stores a write as soon as the first. With the second, an acknowledgement's syncs add up to a wait.
constexpr Milliseconds kTooQuick{0.01};
constexpr Milliseconds kTooSlow{50};

fs::path NearestExisting(fs::path folder) {
  std::error_code ignored;
  folder = fs::absolute(folder, ignored);
  while (access(folder.c_str(), F_OK) != 0 && folder.has_relative_path()) folder = folder.parent_path();
  return folder;
}

std::string ChooseAnother(const Needs& needs) { return needs.in_cluster ? "change data_dir" : "set TINE_HOME"; }

Finding CheckSpace(const Needs& needs, const struct statfs& disk) {
  const std::uint64_t free_mib = disk.f_bavail * disk.f_bsize >> 20;
  const std::string found = fmt::format("{} MiB free for {}", free_mib, needs.data_dir.string());
  if (free_mib >= kWantedFreeMib) return {"disk", kOk, found};
  return {"disk", free_mib < kLeastFreeMib ? kFailed : kWarning, found,
          fmt::format("free at least {} MiB for runs and for spilling, or {}", kWantedFreeMib, ChooseAnother(needs))};
}

Result<Milliseconds> MedianSyncTime(const fs::path& folder) {
  const Fd file = TRY(Fd::Open(folder / "synced", O_WRONLY | O_CREAT));
  const Bytes page(4096, 1);
  std::vector<Milliseconds> times;
  while (times.size() < kSyncs) {
    TRY(file.WriteAt(times.size() * page.size(), page));
    const auto start = std::chrono::steady_clock::now();
    if (fdatasync(file.get()) != 0) return FailWithErrno("cannot sync a file");
    times.emplace_back(std::chrono::steady_clock::now() - start);
  }
  std::ranges::sort(times);
  return times[kSyncs / 2];
}

Finding CheckSync(const Needs& needs, const struct statfs& disk, const fs::path& folder) {
  const std::string move = ChooseAnother(needs) + " to a folder on a local disk";
  if (disk.f_type == TMPFS_MAGIC || disk.f_type == RAMFS_MAGIC) {
    return {"fsync", needs.in_cluster ? kFailed : kWarning, "the folder is in memory, so a power cut loses it", move};
  }
  const Result<Milliseconds> time = MedianSyncTime(folder);
  if (!time) return {"fsync", kFailed, time.error().message, move};
  const std::string found = fmt::format("{:.3f} ms", time->count());
  if (*time < kTooQuick) {
    return {"fsync", kWarning, found + ", too quick to be real: a power cut may lose acknowledged runs",
            "remove nobarrier, volatile or the like from the mount, and make a virtual disk's cache obey flushes"};
  }
  if (*time > kTooSlow) return {"fsync", kWarning, found + ", which slows acknowledgements and etcd", move + " or SSD"};
  if (disk.f_type == NFS_SUPER_MAGIC) {
    return {"fsync", kWarning, found + ", over NFS: copies on one server are lost together, and spilling is slow",
            move};
  }
  return {"fsync", kOk, found};
}

}  // namespace

Findings CheckDisk(const Needs& needs) {
  const Result<ScratchFolder> trial = ScratchFolder::In(NearestExisting(needs.data_dir));
  if (!trial) {
    return {
        {"disk", kFailed, trial.error().message,
         fmt::format("make {} a folder that this user owns, or {}", needs.data_dir.string(), ChooseAnother(needs))}};
  }
  if (const Result<> own = needs.in_cluster ? Result<>() : CheckHostClaim(needs.data_dir); !own) {
    return {{"disk", kFailed, own.error().message, ChooseAnother(needs)}};
  }
  struct statfs disk{};
  statfs(trial->path().c_str(), &disk);
  return {CheckSpace(needs, disk), CheckSync(needs, disk, trial->path())};
}

}  // namespace tine::doctor
