#include "cluster/health/record.h"

#include <algorithm>

namespace tine::health {
namespace {

using namespace std::chrono_literals;

// From the first bad probe to a complaint, in parts of a lease.
constexpr double kToConfirmStall = 0.08;
constexpr double kToConfirmSlowness = 0.2;
constexpr Duration kFirstProbation = 2s;
constexpr Duration kLongestProbation = 64s;
constexpr Duration kRelapse = 2min;  // Trouble within this time of being cleared.

// Or a peer that fails whenever it is used again would never reach the longest probation.
static_assert(kRelapse > kLongestProbation);

}  // namespace

void Record::Observe(Finding finding, Duration lasted, Time now, Duration lease) {
  if (finding != Finding::kStalled) stalled_since_.reset();
  if (finding == Finding::kFine) {
    bad_since_.reset();
    if (!good_since_) good_since_ = now;
    if (standing_ == Standing::kOk || now - *good_since_ < probation_) return;
    standing_ = Standing::kOk;
    cleared_ = now;
    return;
  }
  good_since_.reset();
  if (!bad_since_) bad_since_ = now;
  if (finding == Finding::kStalled && !stalled_since_) stalled_since_ = now - lasted;
  if (now - *bad_since_ < (stalled_since_ ? kToConfirmStall : kToConfirmSlowness) * lease) return;
  if (standing_ == Standing::kOk) {
    standing_ = Standing::kSlow;
    probation_ = cleared_ && now - *cleared_ < kRelapse ? std::min(2 * probation_, kLongestProbation) : kFirstProbation;
  }
  if (stalled_since_ && now - *stalled_since_ >= lease) standing_ = Standing::kFailed;
}

}  // namespace tine::health
