// Whether a submission may be acted on. All of it is the client's choice, its id too, so none of it is stored or sent
// to a holder until it has passed these.
#pragma once

#include "cluster/node/catalog.h"

namespace tine {

// kBadInput, naming the bound.
Result<> CheckBounds(const User& user, const SubmitRun& request);
// They are in the run's entry, which must be small. The client knows them all.
void AbridgeLiveNames(RunSpec& spec);

// The entry that an earlier try of this very request made; or, with revision 0, an empty one. IdNotFree() if the id is
// another run's, or may be that of one which etcd has forgotten. `era` is what the new entry is to be of.
Result<StoredEntry> ReadOwnEntry(const Catalog& catalog, const User& user, const SubmitRun& request, etcd::Era era);
// Whether `entry` is of the run that `request` submits. A tombstone says too little, and is taken for another's.
bool IsSameRun(const RunEntry& entry, const SubmitRun& request);

// kNotFound unless, for each of the run's files, some node to which it was uploaded knows that the user has its bytes.
// Or else a run could name another's file by its hash, and its owner then read that.
Result<> CheckPossession(const Catalog& catalog, const User& user, const SubmitRun& request);

}  // namespace tine
