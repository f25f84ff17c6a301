#include "execute/task/open_pages.h"

#include <algorithm>
#include <utility>

namespace tine {
namespace {

// A fault costs as much as looking at a page some twenty times. These keep a wrong guess from costing much.
constexpr std::uint32_t kLongestPeriodLooks = 1024;
constexpr std::uint32_t kMostOpeningsPerPeriod = 3;

}  // namespace

void OpenPages::OnLook(Pages changed) {
  used_ |= changed;
  ++looks_;
}

Pages OpenPages::CloseUnused() {
  if (looks_ < period_looks_) return 0;
  const Pages unused = open_ & ~std::exchange(used_, 0);
  open_ &= ~unused;
  looks_ = openings_ = 0;
  period_looks_ = std::min(4 * period_looks_, kLongestPeriodLooks);
  return unused;
}

Pages OpenPages::Open(Pages wanted) {
  used_ |= wanted;  // Even if the values turn out the same.
  if ((wanted & ~open_) == 0) return 0;
  const std::uint32_t most_openings = period_looks_ > kShortestPeriodLooks ? kMostOpeningsPerPeriod : 1;
  const Pages opened = (++openings_ > most_openings ? kAllPages : wanted) & ~open_;
  open_ |= opened;
  return opened;
}

}  // namespace tine
