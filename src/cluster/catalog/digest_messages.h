// The requests by which a listing gets the digests of runs: what `tine ls` says of their tests. The node that has a
// run's record makes its digest, and the node that keeps its shard's index remembers it. To both it is opaque. See
// journal/listing-a-night.md.
#pragma once

#include <map>

#include "cluster/catalog/ownership.h"
#include "net/user.h"

namespace tine {

// A run is left out if it is too large for one, has just ended, or may not be read. Its bytes are empty if it is
// *late*: the node that should make or keep its digest has not answered, so a visit to the run would probably fail too.
using Digests = std::map<RunId, Bytes>;

// From a client, to any node.
struct ReadDigests {
  static constexpr std::size_t kMaxRuns = 4096;
  using Reply = Digests;
  std::vector<RunId> runs;
  TINE_FIELDS(runs)
  bool Valid() const { return runs.size() <= kMaxRuns; }
};

// To a node that is in line for these runs' shards.
struct CollectDigests {
  using Reply = Digests;
  std::vector<RunId> runs;
  User reader;
  TINE_FIELDS(runs, reader)
};

// To the lead of an open run, or a holder of a settled one's results.
struct DigestRun {
  using Reply = Bytes;
  RunId run{};
  bool is_settled = false;
  TINE_FIELDS(run, is_settled)
};

}  // namespace tine
