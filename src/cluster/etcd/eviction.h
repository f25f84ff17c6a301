// etcd removes a member on no condition, so two that evict at once would each take its own eviction for the only one.
// Each therefore gives *notice* in etcd first, and a voter that has had notice counts as gone from then on.
#pragma once

#include <algorithm>
#include <span>

#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

// Gives notice to `leaving`, and then reads those of `voters`. Both are etcd's ids of members.
inline Transaction Notices(std::span<const std::string> voters, std::span<const std::string> leaving = {}) {
  const std::string prefix = "evicted/";
  Transaction transaction;
  for (const std::string& id : leaving) transaction.then.emplace_back(Put{prefix + id, ""});
  for (const std::string& id : voters) transaction.then.emplace_back(Get{prefix + id});
  return transaction;
}

// So many voters must be left by an eviction, unless etcd has fewer already, or a quorum has saved that it will.
struct Floor {
  struct Count {
    std::size_t voters = 0;
    Revision saved_at = 0;  // A quorum has it saved, and knows of every notice up to this revision.
  };
  std::vector<Count> counts;

  Result<> Check(std::size_t before, std::span<const Entry> notices) const {
    const auto allows = [&](const Count& count) {
      const auto is_known = [&](const Entry& notice) { return notice.created <= count.saved_at; };
      return before < count.voters || before >= count.voters + notices.size() || std::ranges::all_of(notices, is_known);
    };
    if (std::ranges::all_of(counts, allows)) return {};
    return Fail(ErrorKind::kUnavailable, "the other members have yet to save that two seats will have no vote");
  }
};

}  // namespace tine::etcd
