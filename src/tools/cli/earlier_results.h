// Keeping what an earlier run left at the user's destinations from being taken for this run's.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/error.h"
#include "tools/cli/delivery.h"
#include "tools/cli/job.h"

namespace tine {

// To be called before anything else can fail, so that no earlier run's report is taken for this one's. The command has
// not been checked, so it spares any other file. It refuses to put a report in the place of a file that `job` names.
Result<> DiscardEarlierReports(const Destinations& destinations, const JobFlags& job);

// For a `run` or `wait` that the parser refused: discards the reports that `words` name. Since the words are not what
// was meant, as after `--junit $UNSET bench`, it spares any file that is not such a report, or that is an input.
Result<> DiscardReportsOfRefusedCommand(std::span<char* const> words);

}  // namespace tine
