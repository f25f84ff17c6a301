#include "node/wait_for_room.h"

#include "base/wakeup.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestPause = 16s;
constexpr auto kLeastWait = 1min;
constexpr std::uint64_t kLeastUsefulBytes = 16 << 20;

// An input log is there twice while it is being copied. A node that does not say may have a disk of any size.
bool AreDisksLargeEnough(Peers& peers, std::uint64_t bytes, const std::stop_token& stop) {
  const std::shared_ptr<const ClusterView> view = peers.view();
  std::size_t large = 0;
  for (std::uint32_t id = 0; id < view->hosts.size() && large < view->copies(); ++id) {
    if (view->inactive.contains(NodeId{id})) continue;
    large += Errand(peers, stop).Ask(NodeId{id}, MeasureDisk()).value_or(UINT64_MAX) / 2 >= bytes;
  }
  return large >= view->copies();
}

}  // namespace

Result<> WaitForRoom::Pause(const Error& refusal, const Need& need, const std::stop_token& stop) {
  if (waited_ >= kLeastWait) {
    if (!AreDisksLargeEnough(catalog_.peers, need.bytes, stop)) {
      return Fail(ErrorKind::kAbort, "it must save {} MiB, and too few nodes have a disk of twice that size: {}",
                  need.bytes >> 20, refusal.message);
    }
    // While it leads a run, a node frees nothing that came since that began. So no purge might make room here.
    if (catalog_.vault.FreeBytes() < kLeastUsefulBytes + need.own_bytes) {
      return Fail(ErrorKind::kUnavailable, "its lead's disk is full: {}", refusal.message);
    }
  }
  if (waited_ == 0s) say_(fmt::format("room on enough disks ({}); make room, or cancel the run", refusal.message));
  const std::chrono::seconds pause = std::min(waited_ + 1s, kLongestPause);
  waited_ += pause;
  if (!Sleep(pause, stop)) return Fail(ErrorKind::kCancelled, "stopped");
  return {};
}

void WaitForRoom::Reset() {
  if (std::exchange(waited_, 0s) > 0s) say_(std::nullopt);
}

}  // namespace tine
