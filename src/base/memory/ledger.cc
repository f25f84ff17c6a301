#include "base/memory/ledger.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <climits>
#include <cstdlib>
#include <mutex>
#include <utility>

namespace tine::ledger {
namespace {

constexpr int kMibShift = 20;
constexpr std::int64_t kMostUnpostedBytes = 32 << 10;

constinit std::atomic<std::int64_t> heap_bytes;
constinit std::atomic<std::int64_t> charged_bytes;
constinit std::array<std::atomic<std::int64_t>, kTagCount> bytes_by_tag;
constinit std::atomic<std::uint32_t> growths;  // A futex.

constinit std::mutex large_mutex;
constinit std::array<int, 64> large_counts{};  // By the power of two that their size is rounded up to.
constinit std::atomic<std::int64_t> largest_bytes;

// What a thread has yet to add to the shared counts.
struct Unposted {
  Tag tag = Tag::kNobody;
  std::int64_t tag_bytes = 0;
  std::int64_t all_bytes = 0;
  std::int64_t most_bytes = 0;  // None before the thread has arranged to post at its end, and after that end.
  bool began = false;
};
constinit thread_local Unposted unposted;
constinit thread_local std::atomic<std::int64_t> posted_tag_bytes = 0;

void AnnounceGrowth() {
  ++growths;
  syscall(SYS_futex, &growths, FUTEX_WAKE_PRIVATE, INT_MAX);
}

void AddToTotal(std::atomic<std::int64_t>& total, std::int64_t bytes) {
  const std::int64_t before = total.fetch_add(bytes, std::memory_order_relaxed);
  if ((before + bytes) >> kMibShift > before >> kMibShift) AnnounceGrowth();
}

void AddToTag(Tag tag, std::int64_t bytes) {
  if (tag != Tag::kNobody && bytes != 0) {
    bytes_by_tag[std::to_underlying(tag)].fetch_add(bytes, std::memory_order_relaxed);
  }
}

void PostToTag() {
  if (unposted.tag != Tag::kNobody) posted_tag_bytes.fetch_add(unposted.tag_bytes, std::memory_order_relaxed);
  AddToTag(unposted.tag, std::exchange(unposted.tag_bytes, 0));
}

[[gnu::noinline]] void Post() {
  struct AtThreadEnd {
    ~AtThreadEnd() {
      unposted.most_bytes = 0;
      Post();
    }
  };
  if (!std::exchange(unposted.began, true)) {
    thread_local const AtThreadEnd at_thread_end;
    unposted.most_bytes = kMostUnpostedBytes;
  }
  PostToTag();
  AddToTotal(heap_bytes, std::exchange(unposted.all_bytes, 0));
}

[[gnu::noinline]] void CountLarge(std::size_t size_bytes, int change) {
  const std::lock_guard lock(large_mutex);
  large_counts[std::bit_width(size_bytes - (size_bytes >> 4))] += change;  // Not doubled by a little overhead.
  int power = large_counts.size() - 2;
  while (power > 0 && large_counts[power] == 0) --power;
  largest_bytes = power == 0 ? 0 : std::int64_t{1} << power;
}

void Count(Tag tag, std::size_t size_bytes, int sign) {
  const std::int64_t bytes = sign * static_cast<std::int64_t>(size_bytes);
  if (size_bytes >> kMibShift != 0) CountLarge(size_bytes, sign);
  if (tag == unposted.tag) {
    unposted.tag_bytes += bytes;
  } else {
    AddToTag(tag, bytes);
  }
  unposted.all_bytes += bytes;
  if (std::abs(unposted.all_bytes) > unposted.most_bytes || unposted.tag_bytes > kMostUnpostedBytes) Post();
}

}  // namespace

Tag CurrentTag() { return unposted.tag; }

void SetCurrentTag(Tag tag) {
  PostToTag();
  unposted.tag = tag;
}

void CountAllocation(Tag tag, std::size_t size_bytes) { Count(tag, size_bytes, 1); }
void CountFree(Tag tag, std::size_t size_bytes) { Count(tag, size_bytes, -1); }

std::int64_t HeapBytes() { return heap_bytes.load(std::memory_order_relaxed); }
std::int64_t ChargedBytes() { return charged_bytes.load(std::memory_order_relaxed); }
std::int64_t BytesOf(Tag tag) { return bytes_by_tag[std::to_underlying(tag)].load(std::memory_order_relaxed); }
const std::atomic<std::int64_t>& BytesOfThisThread() { return posted_tag_bytes; }
std::int64_t LargestAllocationBytes() { return largest_bytes.load(std::memory_order_relaxed); }

void AwaitGrowth(const std::stop_token& stop) {
  thread_local std::uint32_t seen = 0;
  const std::stop_callback wake(stop, AnnounceGrowth);
  syscall(SYS_futex, &growths, FUTEX_WAIT_PRIVATE, seen, nullptr);
  seen = growths;
}

void Charge::Resize(std::uint64_t size_bytes) {
  const std::int64_t growth = static_cast<std::int64_t>(size_bytes) - size_bytes_;
  size_bytes_ += growth;
  AddToTag(tag_, growth);
  AddToTotal(charged_bytes, growth);
}

}  // namespace tine::ledger
