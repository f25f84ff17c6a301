// A job's history, for a person and for a program. `runs` are not empty, and `test` is what ReadRunTally was given.
#pragma once

#include "tools/report/job_history.h"
#include "tools/report/json.h"

namespace tine {

std::string DescribeHistory(std::span<const RunTally> runs, const std::string& test);
Json HistoryJson(std::span<const RunTally> runs, const std::string& test);

}  // namespace tine
