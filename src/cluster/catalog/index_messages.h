// The requests between nodes that serve the index of runs. See run_index.h.
#pragma once

#include <variant>

#include "cluster/catalog/run_entry.h"
#include "cluster/catalog/usage.h"
#include "net/user.h"

namespace tine {

// Of all in an entry that a holder's copy of it must agree with: everything but proofs, versions and bookkeeping.
enum class ShareDigest : std::uint64_t {};

// To a holder that has restarted: does it still keep each of these runs as described, with all its files? Answered with
// those that it does not, in order. See Presence.
struct CheckCopies {
  static constexpr std::size_t kMaxRuns = 1024;
  using Reply = std::vector<RunId>;
  Member holder;  // Any other life or process of that node refuses.
  std::vector<std::pair<RunId, ShareDigest>> runs;
  TINE_FIELDS(holder, runs)
  bool Valid() const { return runs.size() <= kMaxRuns; }
};

// But for Short and Used, each finds those runs and all that are not settled.
struct RunQuery {
  // Counts the runs that are short of copies, if those on `absent` nodes do not count.
  struct Short {
    std::vector<NodeId> absent;
    TINE_FIELDS(absent)
  };
  // Submitted since then, with an id that starts so. It counts the others that `ls` would show of that user, or of any.
  struct Recent {
    std::chrono::milliseconds since{};
    std::string user;
    std::string id_prefix;
    std::string night;  // If it is not empty, only that night's.
    // If it is not empty, only each of these jobs' last runs before those times.
    std::vector<std::pair<JobKey, std::chrono::milliseconds>> last_before;
    std::optional<User> reader;  // It neither finds nor counts the runs that they may not read.
    std::string name;            // If it is not empty, only the runs that have it.
    TINE_FIELDS(since, user, id_prefix)
    TINE_ADDED_FIELDS(night, last_before, reader, name)
    bool finds_all() const {
      return since.count() == 0 && id_prefix.empty() && night.empty() && last_before.empty() && name.empty();
    }
    bool operator==(const Recent&) const = default;
  };
  struct Binned {
    TINE_FIELDS()
  };
  struct HeldBy {
    std::vector<NodeId> nodes;
    TINE_FIELDS(nodes)
  };
  // They have a proof from an earlier era.
  struct ProvedBefore {
    etcd::Era era{};
    TINE_FIELDS(era)
  };
  // Gives that user's usage or, if it is empty, everybody's.
  struct Used {
    std::string user;
    TINE_FIELDS(user)
  };
  std::variant<Short, Recent, Binned, HeldBy, ProvedBefore, Used> what;
  TINE_FIELDS(what)
};

// What a search is told if it serves a listing.
struct ListingOptions {
  etcd::Era era{};            // It may summarise those runs that were submitted or put back in this one.
  bool is_follow_up = false;  // See ListRunsFrom.
  TINE_FIELDS(era, is_follow_up)
};

// To a node that is in line for the shard. The reply takes in every write that was made before the request.
struct SearchShard {
  struct Reply {
    std::vector<RunId> runs;
    std::vector<RunId> unreadable;  // They may or may not be wanted, or exist.
    std::uint64_t count = 0;
    UsageByUser usage;
    std::vector<Bytes> summaries;  // Each is a RunSummary, in place of one of `runs`.
    TINE_FIELDS(runs, unreadable, count)
    TINE_ADDED_FIELDS(usage, summaries)
  };
  std::uint32_t shard = 0;
  RunQuery query;
  std::optional<ListingOptions> listing;
  TINE_FIELDS(shard, query)
  TINE_ADDED_FIELDS(listing)
};

}  // namespace tine
