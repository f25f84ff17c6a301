#pragma once

#include "compute/engine/leadership.h"
#include "compute/engine/site.h"

namespace tine::engine {

class Driver;

// For a run that the driver's scheduler has agreed to lead in that epoch.
std::unique_ptr<LedRun> MakeLedRun(Driver& driver, std::shared_ptr<Site> site, Epoch epoch,
                                   std::shared_ptr<Leadership> leadership);

}  // namespace tine::engine
