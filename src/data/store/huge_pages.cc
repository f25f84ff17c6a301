#include "data/store/huge_pages.h"

#include <sys/mman.h>

#include <cerrno>

namespace tine {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, which Linux has had for files in memory since 6.1.
constexpr int kCallsSkippedAfterRefusal = 64;

}  // namespace

// Unlike a fault, this gives a huge page whatever the host's shmem_enabled says. It needs one small page to start from.
void HugePages::TryFill(MutableByteView hole) {
  if (calls_to_skip_ > 0) {
    --calls_to_skip_;
    return;
  }
  for (std::size_t at = 0; at < hole.size(); at += kBytes) madvise(&hole[at], 1, MADV_POPULATE_WRITE);
  if (madvise(hole.data(), hole.size(), kCollapse) != 0 && errno != EAGAIN) calls_to_skip_ = kCallsSkippedAfterRefusal;
}

}  // namespace tine
