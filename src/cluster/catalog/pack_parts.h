#pragma once

#include "cluster/catalog/run_entry.h"

namespace tine {

// A part for each group among a record's packs but the record's own, with no holders yet. Their lists go to `sink`.
// The same record always gives the same files, by which an import finds the parts that it can mend.
Result<std::map<PackGroup, Part>> PackParts(std::span<const Pack> packs, BlobSink& sink);

}  // namespace tine
