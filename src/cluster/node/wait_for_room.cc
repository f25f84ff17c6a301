#include "cluster/node/wait_for_room.h"

#include <random>

#include "base/wakeup.h"
#include "cluster/node/room.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestPause = 16s;
constexpr auto kLeastWait = 1min;

// A node that does not say may have any number.
bool DoEnoughNodesHave(std::uint64_t bytes, const auto& measure, Peers& peers, const std::stop_token& stop) {
  const std::shared_ptr<const ClusterView> view = peers.view();
  return CouldPlace(*view,
                    [&](NodeId node) { return Errand(peers, stop).Ask(node, measure).value_or(UINT64_MAX) >= bytes; });
}

}  // namespace

Result<> WaitForRoom::Pause(const Error& refusal, const Need& need, const std::stop_token& stop) {
  do {
    if (waited_ >= kLeastWait) {
      if (!DoEnoughNodesHave(need.disk_bytes, MeasureDisk(), catalog_.peers, stop)) {
        return Fail(ErrorKind::kAbort, "it needs {} MiB of a disk, and too few nodes have one of that size: {}",
                    need.disk_bytes >> 20, refusal.message);
      }
      // What fills this disk may be the very results that wait, and another lead may be waiting for that room.
      if (may_hand_over_ && catalog_.vault.FreeBytes() < kLeastUsefulBytes + need.room_bytes) {
        return Fail(ErrorKind::kUnavailable, "its lead's disk is full: {}", refusal.message);
      }
    }
    if (waited_ == 0s) say_(fmt::format("room on enough disks ({}); make room, or cancel the run", refusal.message));
    const std::chrono::seconds pause = std::min(waited_ + 1s, kLongestPause);
    waited_ += pause;
    if (!Sleep(pause, stop)) return Fail(ErrorKind::kCancelled, "stopped");
  } while (need.room_bytes > 0 &&
           !DoEnoughNodesHave(need.room_bytes, MeasureRoom{need.room_bytes}, catalog_.peers, stop));
  return {};
}

bool WaitForRoom::has_waited_long() const { return waited_ >= kLeastWait; }

bool WaitForRoom::MayBeInTheWay(std::uint64_t own_bytes) const {
  return has_waited_long() && catalog_.vault.FreeBytes() < kLeastUsefulBytes + own_bytes + own_bytes / 128;
}

Result<> WaitForRoom::StandBack(std::uint64_t bytes, const std::stop_token& stop) {
  say_("room on enough disks, which other jobs may be waiting for too; make room, or cancel the run");
  std::mt19937_64 random(After(0s).time_since_epoch().count());
  const auto up_to = [&](std::chrono::seconds most) { return 1s + 1s * static_cast<int>(random() % most.count()); };
  for (const std::chrono::seconds until = waited_ + kLeastWait + up_to(kLeastWait); waited_ < until;) {
    const std::chrono::seconds pause = up_to(kLongestPause);
    waited_ += pause;
    if (!Sleep(pause, stop)) return Fail(ErrorKind::kCancelled, "stopped");
    if (DoEnoughNodesHave(bytes, MeasureRoom{bytes}, catalog_.peers, stop)) break;
  }
  return {};
}

bool WaitForRoom::DoEnoughDisksHave(std::uint64_t room_bytes, const std::stop_token& stop) const {
  return DoEnoughNodesHave(room_bytes, MeasureRoom(), catalog_.peers, stop);
}

void WaitForRoom::Reset() {
  if (std::exchange(waited_, 0s) > 0s) say_(std::nullopt);
}

}  // namespace tine
