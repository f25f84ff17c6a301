#pragma once

#include "tools/report/json.h"

namespace tine {

class CommandLine;

void AddCoverageCommand(CommandLine& command_line);

// For the page: what `tine coverage --json` gives. `path` is untrusted, and should be RUN, or RUN/night for the night
// that the run is in. No node makes this, since a sum can take hundreds of megabytes.
Result<Json> CoverageView(const std::string& cluster, std::string_view path);

}  // namespace tine
