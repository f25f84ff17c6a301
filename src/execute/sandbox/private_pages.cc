#include "execute/sandbox/private_pages.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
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

// The PAGEMAP_SCAN request, which the headers of Linux 6.1 lack. By default it asks for copies.
struct ScannedRun {
  abi::Range pages;
  std::uint64_t categories;
};
struct ScanRequest {
  static constexpr std::uint64_t kProtectsWhatItFinds = 1;
  static constexpr std::uint64_t kIsWritten = 1 << 1;
  static constexpr std::uint64_t kIsOfAFile = 1 << 2;
  static constexpr std::uint64_t kIsPresent = 1 << 3;
  static constexpr std::uint64_t kIsSwapped = 1 << 4;
  static constexpr std::uint64_t kIsTheZeroPage = 1 << 5;

  static ScanRequest ForWritten(abi::Range range) {
    return {.range = range, .inverted = 0, .all_of = kIsWritten, .any_of = 0, .reported = kIsWritten};
  }

  std::uint64_t size_bytes = sizeof(ScanRequest);
  std::uint64_t flags = 0;
  abi::Range range;
  abi::Address walked_to = 0;
  ScannedRun* runs = nullptr;
  std::uint64_t most_runs = 0;
  std::uint64_t most_pages = 0;
  std::uint64_t inverted = kIsOfAFile | kIsTheZeroPage;
  std::uint64_t all_of = kIsOfAFile | kIsTheZeroPage;
  std::uint64_t any_of = kIsPresent | kIsSwapped;
  std::uint64_t reported = 0;
};
constexpr auto kScan = _IOWR('f', 16, ScanRequest);

std::unexpected<Error> FailToList() {
  return Fail(ErrorKind::kUnavailable, "a task's sandbox process ended while its pages were being listed");
}

Result<> Scan(const Fd& page_map, ScanRequest request, std::vector<abi::Address>& pages) {
  std::array<ScannedRun, 256> runs{};
  request.runs = runs.data();
  request.most_runs = runs.size();
  for (int count = runs.size(); count == runs.size() && !request.range.empty();) {
    count = TEMP_FAILURE_RETRY(ioctl(page_map.get(), kScan, &request));
    if (count < 0) return FailToList();
    for (const ScannedRun& run : std::span(runs).first(count)) {
      for (abi::Address page = run.pages.begin; page < run.pages.end; page += kPageBytes) pages.push_back(page);
      request.range.begin = run.pages.end;
    }
  }
  return {};
}

// With this feature a write to a protected page only lifts the protection. Nobody is told, and nobody waits.
Fd TakeFaultsFile(pid_t pid) {
  constexpr std::uint64_t kAsynchronous = 1 << 15;  // UFFD_FEATURE_WP_ASYNC.
  const Fd process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  Fd file(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), monitor::kFaultsFile, 0)));
  uffdio_api api{.api = UFFD_API, .features = kAsynchronous};
  return ioctl(file.get(), UFFDIO_API, &api) == 0 ? std::move(file) : Fd();
}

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
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  limit.rlim_cur = most_bytes + kMonitorsOwnBytes;
  if (prlimit(pid, RLIMIT_DATA, &limit, nullptr) != 0) return std::nullopt;

  static const bool host_overcommits = HostOvercommits();
  std::optional<PrivatePages> pages = host_overcommits ? OnlyToList(pid) : std::nullopt;
  if (pages && pages->can_scan_) pages->faults_ = TakeFaultsFile(pid);
  return pages;
}

std::optional<PrivatePages> PrivatePages::OnlyToList(pid_t pid) {
  static const bool is_proc_ours = IsProcOurs();
  if (!is_proc_ours) return std::nullopt;
  Fd page_map(open(fmt::format("/proc/{}/pagemap", pid).c_str(), O_RDONLY | O_CLOEXEC));
  Fd status(open(fmt::format("/proc/{}/status", pid).c_str(), O_RDONLY | O_CLOEXEC));
  if (!page_map || !status) return std::nullopt;
  PrivatePages pages(pid, std::move(page_map), std::move(status));
  std::vector<abi::Address> none;
  static const bool host_can_scan = Scan(pages.page_map_, {.range = {0, kPageBytes}}, none).has_value();
  pages.can_scan_ = host_can_scan;
  return pages;
}

Result<> PrivatePages::FindWithoutMarks(abi::Range range, std::vector<abi::Address>& pages) const {
  return can_scan_ ? Scan(page_map_, {.range = range}, pages) : FindByReading(range, /*has_marks=*/false, pages);
}

bool PrivatePages::AllowAnyBytes() {
  if (!allows_any_bytes_) {
    constexpr rlimit kNone = {RLIM_INFINITY, RLIM_INFINITY};
    const auto is_unlimited = [](auto resource) {
      rlimit limit{};
      return getrlimit(resource, &limit) == 0 && limit.rlim_cur == RLIM_INFINITY;
    };
    allows_any_bytes_ = can_scan_ && is_unlimited(RLIMIT_AS) && is_unlimited(RLIMIT_DATA) &&
                        prlimit(pid_, RLIMIT_DATA, &kNone, nullptr) == 0;
  }
  return *allows_any_bytes_;
}

Result<> PrivatePages::Find(abi::Range range, std::vector<abi::Address>& pages) const {
  if (!can_scan_ || range.size() <= kEntriesAtOnce * kPageBytes) return FindByReading(range, /*has_marks=*/true, pages);
  std::vector<abi::Address> contents;
  std::vector<abi::Address> marks;
  TRY(Scan(page_map_, {.range = range}, contents));
  TRY(Scan(page_map_, {.range = {range.begin + abi::kMarksOffset, range.end + abi::kMarksOffset}}, marks));
  for (abi::Address& page : marks) page -= abi::kMarksOffset;
  std::ranges::set_union(contents, marks, std::back_inserter(pages));
  return {};
}

bool PrivatePages::Watch(abi::Range range) const {
  uffdio_register request{.range = {range.begin, range.size()}, .mode = UFFDIO_REGISTER_MODE_WP};
  return ioctl(faults_.get(), UFFDIO_REGISTER, &request) == 0;
}

Result<> PrivatePages::FindWritten(abi::Range range, std::vector<abi::Address>& pages) const {
  return Scan(page_map_, ScanRequest::ForWritten(range), pages);
}

Result<> PrivatePages::ForgetWrites(abi::Range range) const {
  ScanRequest request = ScanRequest::ForWritten(range);
  request.flags = ScanRequest::kProtectsWhatItFinds;
  if (TEMP_FAILURE_RETRY(ioctl(page_map_.get(), kScan, &request)) < 0) return FailToList();
  return {};
}

Result<> PrivatePages::FindByReading(abi::Range range, bool has_marks, std::vector<abi::Address>& pages) const {
  using Entries = std::array<std::uint64_t, kEntriesAtOnce>;
  Entries contents;
  Entries marks;
  if (!has_marks) marks.fill(0);
  for (abi::Address begin = range.begin; begin < range.end; begin += kEntriesAtOnce * kPageBytes) {
    const std::size_t count = std::min(kEntriesAtOnce, (range.end - begin) / kPageBytes);
    const auto read = [&](abi::Address first, Entries& entries) {
      const auto size_bytes = static_cast<ssize_t>(count * sizeof entries[0]);
      const auto offset = static_cast<off_t>(first / kPageBytes * sizeof entries[0]);
      return pread(page_map_.get(), entries.data(), size_bytes, offset) == size_bytes;
    };
    // Marks alone can have a copy, if the page was mapped anew between a store and its mark.
    if (!read(begin, contents) || (has_marks && !read(begin + abi::kMarksOffset, marks))) return FailToList();
    for (std::size_t i = 0; i < count; ++i) {
      if (((contents[i] | marks[i]) & (kPresent | kSwapped)) == 0) continue;
      if (IsCopy(contents[i]) || IsCopy(marks[i])) pages.push_back(begin + i * kPageBytes);
    }
  }
  return {};
}

Result<PrivatePages::Usage> PrivatePages::Measure() const {
  // A long list of groups may come first.
  for (std::string text(4096, '\0');; text.resize(2 * text.size())) {
    const ssize_t size_bytes = pread(status_.get(), text.data(), text.size(), 0);
    if (size_bytes == std::ssize(text)) continue;
    const auto read = [&](std::string_view name) -> Result<std::uint64_t> {
      const std::size_t at = text.find(name);
      if (size_bytes <= 0 || at == std::string::npos) {
        return Fail(ErrorKind::kUnavailable, "cannot tell how much memory a task's sandbox process holds");
      }
      return std::strtoull(&text[at + name.size()], nullptr, 10) << 10;
    };
    return Usage{.copy_bytes = TRY(read("\nRssAnon:")), .page_table_bytes = TRY(read("\nVmPTE:"))};
  }
}

}  // namespace tine
