// What a client may be told of a run. Once a result has been acknowledged, that is never anything else: etcd is
// believed only where no vault can know better, and otherwise the answer is an error that says why nobody can tell.
#pragma once

#include "cluster/node/catalog.h"

namespace tine {

// Who is asked for a run that etcd does not give. See SearchForRun.
enum class Search : bool { kLikelyHolders, kEveryNode };

// Without etcd, the only copy to be found may be on a node that was down during an `rm` or an `assign`.
enum class StaleCopy : bool { kWillDo, kIsRefused };

// kNotFound only if the run has been removed, or is known never to have been acknowledged. A settled run is found
// without etcd too. A removal leaves a tombstone for good, so a run that `was_accepted` and has left no trace shows
// that something has been forgotten, whatever this node believes.
Result<RunEntry> FindEntry(const Catalog& catalog, RunId run, bool was_accepted = false,
                           Search search = Search::kLikelyHolders, StaleCopy stale = StaleCopy::kWillDo);

// How many runs are short of copies, if those on `absent` nodes do not count.
Result<std::uint64_t> CountShort(const Catalog& catalog, std::vector<NodeId> absent);

// The runs that the user may see, as far as LowestIds keeps them.
Result<ListRunsFrom::Reply> ListSummaries(const Catalog& catalog, const User& user, const ListRunsFrom& request);

// etcd's entry, for a caller that is to change it. kUnavailable while it has yet to be put back.
Result<StoredEntry> FindEntryToChange(const Catalog& catalog, RunId run);
// Every entry, tombstones and all. One that etcd cannot give is taken from its second key or from a holder, with no
// revision that could be written on, and whatever `filter` would say. It is left out only if every node says that it
// has no such run.
Result<std::vector<StoredEntry>> ListDespiteDamage(const Catalog& catalog, const RunTable::Filter& filter);
// The same for those that the query finds, and perhaps others.
Result<std::vector<StoredEntry>> SearchDespiteDamage(const Catalog& catalog, const RunQuery& query,
                                                     const RunTable::Filter& filter);

}  // namespace tine
