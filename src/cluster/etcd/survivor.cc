#include "cluster/etcd/survivor.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "cluster/etcd/restart_rule.h"

namespace tine::etcd {

const Candidate& ChooseSurvivor(std::span<const Candidate> candidates, std::size_t seats) {
  CHECK(!candidates.empty());
  const auto merit = [&](const Candidate& one) {
    const auto is_in_touch = [&](const Candidate& other) {
      return std::ranges::count(one.hears, other.node) > 0 && std::ranges::count(other.hears, one.node) > 0;
    };
    // Its fellow voters count even if they did not answer.
    const std::size_t company = std::max<std::size_t>(1 + std::ranges::count_if(candidates, is_in_touch), one.voters);
    return std::tuple(std::min(company, QuorumOf(seats)), one.state, one.has_log, !one.has_slow_disk, company,
                      one.restorations, one.revision);
  };
  return *std::ranges::max_element(candidates, {}, merit);
}

}  // namespace tine::etcd
