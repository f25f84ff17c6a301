#include "cluster/health/disk_probe.h"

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
// Writes pile up in memory, and one sync waits for them all. Reads cannot: each reader waits for its own. And the
// scrubber may read all day, beside a sync that hangs.
constexpr Duration kLongestExcuseByReads = 1s;
// Real calls differ too much in size to be compared between nodes. They count only once no size explains them.
constexpr Duration kOverdue = 2s;
// Or once several in a row have been slow. That can make the disk count as slow, but never as stalled.
constexpr unsigned kCallsInSlowSpell = 3;
constexpr Duration kWaitInSlowSpell = 500ms;
constexpr Duration kSlowSpellRemembered = 5s;

// The bytes by which a count has grown.
Duration TimeToMove(std::uint64_t from, std::uint64_t to) {
  return std::chrono::microseconds((to - std::min(from, to)) / kModestBytesPerMicrosecond);
}

// The file is opened afresh each time, so that a folder that has vanished is noticed. Gives an errno, or 0.
int WriteSyncAndRead(const std::filesystem::path& path) {
  std::array<char, kPageBytes> page{};
  const Fd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file || pwrite(file.get(), page.data(), page.size(), 0) < 0 || fdatasync(file.get()) != 0) return errno;
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return pread(file.get(), page.data(), page.size(), 0) < 0 ? errno : 0;
}

// By the kernel's count.
DiskProbe::Traffic ProcessTraffic() {
  std::ifstream counts("/proc/self/io");
  DiskProbe::Traffic bytes;
  std::string name;
  for (std::uint64_t count = 0; counts >> name >> count;) {
    if (name == "read_bytes:") bytes.read = count;
    if (name == "write_bytes:") bytes.written = count;
  }
  return bytes;
}

}  // namespace

DiskProbe::Usage DiskProbe::ProcessUsage() {
  return {ProcessTraffic, DiskCall::OldestStart, DiskCall::LatestSlowSpell};
}

DiskProbe::DiskProbe(const std::filesystem::path& folder, Usage usage)
    : file_(folder / kProbeFile), usage_(std::move(usage)) {}

void DiskProbe::Refresh(Duration age) {
  const Time now = std::chrono::steady_clock::now();
  const MutexLock lock(mutex_);
  if (probing_ || (!starts_.empty() && now - starts_.back().time < age)) return;
  const Start before = starts_.empty() ? Start{now, usage_.traffic()} : starts_.back();
  const Traffic seen = usage_.traffic();
  const Traffic traffic{std::max(before.traffic.read, seen.read), std::max(before.traffic.written, seen.written)};
  const auto left = [&](Duration backlog) { return std::max(backlog - (now - before.time), Duration()); };
  const Duration reads = left(before.read_backlog) + TimeToMove(before.traffic.read, traffic.read);
  const Duration writes = left(before.write_backlog) + TimeToMove(before.traffic.written, traffic.written);
  starts_.push_back({now, traffic, std::min(reads, kLongestExcuseByReads), std::min(writes, kLongestExcuse)});
  while (starts_.size() > 1 && starts_[1].time < now - 2 * kLongestExcuse) starts_.pop_front();
  probing_ = worker_.Post([this, now] {
    const int error = WriteSyncAndRead(file_);
    const MutexLock done(mutex_);
    probing_ = false;
    last_ = Since(now, std::chrono::steady_clock::now());
    if (error == EIO || error == EROFS || error == ENOENT) {
      last_.failure = fmt::format("its disk has failed ({}: {}); check the disk", file_.native(), std::strerror(error));
    }
  });
}

DiskProbe::Reading DiskProbe::Read() const {
  const MutexLock lock(mutex_);
  const Time now = std::chrono::steady_clock::now();
  Reading reading = last_;
  const auto count = [&](const Reading& other) {
    reading.wait = std::max(reading.wait, other.wait);
    reading.unexplained = std::max(reading.unexplained, other.unexplained);
  };
  if (probing_) count(Since(starts_.back().time, now));
  if (const std::optional<Time> began = usage_.oldest_call(); began && now - *began >= kOverdue && !starts_.empty()) {
    if (const Reading call = Since(*began, now); call.unexplained >= kOverdue) count(call);
  }
  const DiskCall::SlowSpell spell = usage_.slow_spell();
  if (spell.calls >= kCallsInSlowSpell && now - spell.ended < kSlowSpellRemembered && !starts_.empty() &&
      Since(std::max(spell.began, spell.ended - kLongestExcuse), spell.ended).unexplained >= kOverdue) {
    reading.is_slow_only_for_work = reading.wait < kWaitInSlowSpell / 2;
    count({kWaitInSlowSpell, kWaitInSlowSpell});
  }
  return reading;
}

DiskProbe::Reading DiskProbe::Since(Time began, Time now) const {
  const auto later = std::ranges::upper_bound(starts_, began, {}, &Start::time);
  const Start& start = later == starts_.begin() ? *later : *std::prev(later);
  const Duration wait = now - began;
  const Traffic traffic = usage_.traffic();
  const Duration reads = start.read_backlog + TimeToMove(start.traffic.read, traffic.read);
  const Duration writes = start.write_backlog + TimeToMove(start.traffic.written, traffic.written);
  const Duration excuse = std::min(reads, kLongestExcuseByReads) + writes;
  return {wait, wait - std::min({wait, excuse, kLongestExcuse})};
}

}  // namespace tine::health
