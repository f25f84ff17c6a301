#include "health/disk_probe.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "base/fd.h"

namespace tine::health {
namespace {

using namespace std::chrono_literals;

constexpr const char* kProbeFile = "disk-probe";
constexpr std::size_t kPageBytes = 4096;
constexpr std::uint64_t kModestBytesPerMicrosecond = 50;
constexpr Duration kLongestExcuse = 30s;

Duration TimeToMove(std::uint64_t bytes) { return std::chrono::microseconds(bytes / kModestBytesPerMicrosecond); }

// The file is opened afresh each time, so that a folder that has vanished is noticed. Gives an errno, or 0.
int WriteSyncAndRead(const std::filesystem::path& path) {
  std::array<char, kPageBytes> page{};
  const Fd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file || pwrite(file.get(), page.data(), page.size(), 0) < 0 || fdatasync(file.get()) != 0) return errno;
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return pread(file.get(), page.data(), page.size(), 0) < 0 ? errno : 0;
}

}  // namespace

std::uint64_t DiskProbe::ProcessTraffic() {
  std::ifstream counts("/proc/self/io");
  std::uint64_t bytes = 0;
  std::string name;
  for (std::uint64_t count = 0; counts >> name >> count;) {
    if (name == "read_bytes:" || name == "write_bytes:") bytes += count;
  }
  return bytes;
}

DiskProbe::DiskProbe(const std::filesystem::path& folder, Traffic traffic)
    : file_(folder / kProbeFile), traffic_(traffic ? std::move(traffic) : [] { return std::uint64_t{0}; }) {}

void DiskProbe::Refresh(Duration age) {
  const Time now = std::chrono::steady_clock::now();
  const MutexLock lock(mutex_);
  if (probing_ || (start_ && now - start_->time < age)) return;
  const Start before = start_.value_or(Start{now, traffic_()});
  const std::uint64_t traffic = std::max(before.traffic, traffic_());
  const Duration left = std::max(before.backlog - (now - before.time), Duration());
  start_ = {now, traffic, std::min(left + TimeToMove(traffic - before.traffic), kLongestExcuse)};
  probing_ = worker_.Post([this] {
    const int error = WriteSyncAndRead(file_);
    const MutexLock done(mutex_);
    probing_ = false;
    last_ = SinceStart(std::chrono::steady_clock::now());
    if (error == EIO || error == EROFS || error == ENOENT) {
      last_.failure = fmt::format("its disk has failed ({}: {}); check the disk", file_.native(), std::strerror(error));
    }
  });
}

DiskProbe::Reading DiskProbe::Read() const {
  const MutexLock lock(mutex_);
  if (!probing_) return last_;
  const Reading present = SinceStart(std::chrono::steady_clock::now());
  return {std::max(last_.wait, present.wait), std::max(last_.unexplained, present.unexplained), last_.failure};
}

DiskProbe::Reading DiskProbe::SinceStart(Time now) const {
  const Duration wait = now - start_->time;
  const Duration excuse = start_->backlog + TimeToMove(std::max(traffic_(), start_->traffic) - start_->traffic);
  return {wait, wait - std::min({wait, excuse, kLongestExcuse})};
}

}  // namespace tine::health
