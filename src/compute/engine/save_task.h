#pragma once

#include "compute/engine/site.h"

namespace tine::engine {

class Driver;

// For a task that has just ended on this node, after computing for so long: see RunServices::SaveTask.
void SaveIfWorthIt(Driver& driver, const std::shared_ptr<Site>& site, const TaskSpec& spec, const TaskResult& result,
                   const schedule::Answer& answer, schedule::Duration took);

}  // namespace tine::engine
