#pragma once

#include "cluster/node/catalog.h"

namespace tine {

// Any user's replays of those runs, of which IsTransientReplay is true. It lists every run.
Result<std::vector<RunEntry>> FindTransientReplays(const Catalog& catalog, std::span<const RunId> runs);

}  // namespace tine
