#include "execute/sandbox/private_pages.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "execute/sandbox/control.h"

namespace tine {
namespace {

using monitor::kPageBytes;

// The bits of an entry of /proc/PID/pagemap. A page that is being moved counts as swapped.
constexpr std::uint64_t kPresent = 1ULL << 63;
constexpr std::uint64_t kSwapped = 1ULL << 62;
constexpr std::uint64_t kOfAFile = 1ULL << 61;

constexpr std::size_t kEntriesAtOnce = 2048;
constexpr std::uint64_t kMonitorsOwnBytes = 1 << 20;

bool IsCopy(std::uint64_t entry) { return (entry & (kPresent | kSwapped)) != 0 && (entry & kOfAFile) == 0; }

// If it belongs to another namespace, its numbers name other processes.
bool IsProcOurs() {
  std::ifstream status("/proc/self/status");
  const std::string wanted = fmt::format("NSpid:\t{}", getpid());
  for (std::string line; std::getline(status, line);) {
    if (line == wanted) return true;
  }
  return false;
}

// Otherwise it counts each page of a private mapping as written, and a mapping can fail while memory is plentiful.
bool HostOvercommits() {
  constexpr int kNever = 2;
  int mode = kNever;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> mode;
  return mode != kNever;
}

}  // namespace

std::optional<PrivatePages> PrivatePages::Of(pid_t pid, std::uint64_t most_bytes) {
  // For a program that has taken over the monitor.
  const rlimit limit = {most_bytes + kMonitorsOwnBytes, most_bytes + kMonitorsOwnBytes};
  if (prlimit(pid, RLIMIT_DATA, &limit, nullptr) != 0) return std::nullopt;

  static const bool host_is_fit = IsProcOurs() && HostOvercommits();
  if (!host_is_fit) return std::nullopt;
  Fd page_map(open(fmt::format("/proc/{}/pagemap", pid).c_str(), O_RDONLY | O_CLOEXEC));
  if (!page_map) return std::nullopt;
  return PrivatePages(pid, std::move(page_map));
}

Result<> PrivatePages::Find(abi::Range range, std::vector<abi::Address>& pages) const {
  using Entries = std::array<std::uint64_t, kEntriesAtOnce>;
  Entries contents;
  Entries marks;
  for (abi::Address begin = range.begin; begin < range.end; begin += kEntriesAtOnce * kPageBytes) {
    const std::size_t count = std::min(kEntriesAtOnce, (range.end - begin) / kPageBytes);
    const auto read = [&](abi::Address first, Entries& entries) {
      const auto size_bytes = static_cast<ssize_t>(count * sizeof entries[0]);
      const auto offset = static_cast<off_t>(first / kPageBytes * sizeof entries[0]);
      return pread(page_map_.get(), entries.data(), size_bytes, offset) == size_bytes;
    };
    // Marks alone can have a copy, if the page was mapped anew between a store and its mark.
    if (!read(begin, contents) || !read(begin + abi::kMarksOffset, marks)) {
      return Fail(ErrorKind::kUnavailable, "a task's sandbox process ended while its pages were being listed");
    }
    for (std::size_t i = 0; i < count; ++i) {
      if (((contents[i] | marks[i]) & (kPresent | kSwapped)) == 0) continue;
      if (IsCopy(contents[i]) || IsCopy(marks[i])) pages.push_back(begin + i * kPageBytes);
    }
  }
  return {};
}

Result<std::uint64_t> PrivatePages::ResidentBytes() const {
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::uint64_t shared = 0;
  if (!(std::ifstream(fmt::format("/proc/{}/statm", pid_)) >> mapped >> resident >> shared)) {
    return Fail(ErrorKind::kUnavailable, "cannot tell how much memory a task's sandbox process holds");
  }
  return (resident - std::min(resident, shared)) * kPageBytes;
}

}  // namespace tine
