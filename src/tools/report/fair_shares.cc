#include "tools/report/fair_shares.h"

namespace tine {

void FairShares::Settle(std::uint64_t& room_bytes) {
  std::uint64_t left = 0;
  for (const auto& [size, count] : counts_) left += count;
  for (const auto& [size, count] : counts_) {
    if (size > room_bytes / left) {
      most_bytes_ = room_bytes / left;
      room_bytes %= left;
      return;
    }
    room_bytes -= size * count;
    left -= count;
  }
}

}  // namespace tine
