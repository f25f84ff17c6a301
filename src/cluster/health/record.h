#pragma once

#include <chrono>
#include <optional>

#include "cluster/health/report.h"

namespace tine::health {

using Time = std::chrono::steady_clock::time_point;
using Duration = Time::duration;

// What one probe showed.
enum class Finding : std::uint8_t { kFine, kSlow, kStalled };

// What a node remembers of one resource of one peer. A single bad probe is forgiven. A bad standing ends only after a
// probation of nothing but good probes, which doubles with each relapse, so a peer that comes and goes stays out.
class Record {
 public:
  // `lasted`: how long it is known to have been stalled already. It has failed once it has stalled for a `lease`, and
  // the time that it takes to be sure of less is a fraction of that.
  void Observe(Finding finding, Duration lasted, Time now, Duration lease);
  // For when the observer itself was held up, so that what it has seen since proves nothing.
  void Restart() { bad_since_ = stalled_since_ = good_since_ = std::nullopt; }

  Standing standing() const { return standing_; }
  // By the last probe.
  bool is_bad() const { return bad_since_.has_value(); }

 private:
  Standing standing_ = Standing::kOk;
  std::optional<Time> bad_since_;
  std::optional<Time> stalled_since_;
  std::optional<Time> good_since_;
  std::optional<Time> cleared_;
  Duration probation_{};
};

}  // namespace tine::health
