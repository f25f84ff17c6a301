#include "execute/task/window_share.h"

#include <algorithm>
#include <fstream>

namespace tine {

std::uint32_t MostMappings() {
  static const std::uint32_t count = [] {
    constexpr std::uint32_t kUsual = 65530;
    constexpr std::uint32_t kMostUseful = 1 << 22;
    std::uint32_t setting = 0;
    std::ifstream("/proc/sys/vm/max_map_count") >> setting;
    return std::clamp(setting, kUsual, kMostUseful);
  }();
  return count;
}

WindowShare::WindowShare(MemoryBudget& budget, std::uint64_t block_cost_bytes, Bounds bounds, std::uint64_t own_bytes)
    : budget_(budget),
      block_cost_bytes_(static_cast<std::int64_t>(block_cost_bytes)),
      bounds_(bounds),
      own_(std::clamp<std::uint64_t>(own_bytes / block_cost_bytes, bounds.least, bounds.most)) {}

bool WindowShare::Grow(bool beyond_own) {
  using enum MemoryBudget::Pressure;
  const bool may = size_ < bounds_.least || (size_ < own_ && budget_.pressure() <= kCrowded) ||
                   (beyond_own && size_ < bounds_.most && budget_.pressure() == kNone);
  size_ += may ? 1 : 0;
  return may;
}

}  // namespace tine
