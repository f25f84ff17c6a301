// What `tine rerun` shares with `tine run`.
#pragma once

#include "tools/cli/command_line.h"
#include "tools/cli/delivery.h"

namespace tine {

// Waits for a run that this process attends. Once `watcher.stop` is requested, it cancels the run and waits for that.
Result<Manifest> StayWith(RunService& service, RunId run, const Watcher& watcher, Console& console);

// Adds --out, --result and the like.
void AddDestinationOptions(CLI::App& command, Destinations& destinations);

}  // namespace tine
