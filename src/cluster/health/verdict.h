// From the cluster's reports to the nodes that it does without. Every node reads the same reports and works out the
// same verdicts, so they agree on stewards and leads. A wrong verdict costs time and copying, never an answer.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/health/report.h"

namespace tine::health {

struct Verdict {
  Standing standing = Standing::kOk;
  std::string reason;  // For people.
  bool operator==(const Verdict&) const = default;
};

// Only of those that are not ok.
using Verdicts = std::map<NodeId, Verdict>;

// - A node is believed when it says that its own disk has failed.
// - It takes two peers to find a disk slow, since one may only have a very fast disk itself.
// - A complaint about a link says that one of its two ends is at fault, but not which. So nodes are left out, those
// with
//   the most bad links first, until the rest all reach each other. That blames an observer who hears nobody, and it
//   settles a partial cut, where nobody is at fault. If it would blame more than two whom nobody accuses, the accused
//   are left out instead.
// - When too many are accused at once, the trouble is load, and none of them is blamed.
//
// `spare` is how many of the live nodes the cluster could do without. Only failed disks go beyond it, and nodes that
// are `leaving`, which it does without already.
Verdicts Weigh(const etcd::LiveNodes& live, const Reports& reports, std::size_t spare,
               const std::set<NodeId>& leaving = {});

}  // namespace tine::health
