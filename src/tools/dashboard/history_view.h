#pragma once

#include "tools/client/run_service.h"
#include "tools/report/json.h"

namespace tine {

// The recent history of that run's job, up to its latest run; or, with `task`, of that test and its section's seeds.
Result<Json> HistoryView(RunService& service, RunId run, const std::optional<TaskId>& task);

}  // namespace tine
