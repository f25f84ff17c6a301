#pragma once

#include <thread>

#include "cluster/node/progress_keeper.h"

namespace tine {

// For a lead that is waiting to compute its run. Until the thread is stopped, it keeps what earlier leads had saved on
// three disks. No other ProgressKeeper of that lead may be saving meanwhile.
std::jthread LookAfterProgress(const Catalog& catalog, ProgressKeeper::EntryHooks entry);

}  // namespace tine
