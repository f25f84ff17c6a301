// Handing a finished run to the user: what `run` and `wait` have in common.
#pragma once

#include <filesystem>

#include "tools/cli/baseline.h"
#include "tools/cli/console.h"
#include "tools/cli/exit_code.h"
#include "tools/client/run_service.h"

namespace tine {

// Each is empty if it was not asked for.
struct Destinations {
  std::filesystem::path out_folder;
  std::string only;  // See ChooseOutputs.
  std::filesystem::path result_file;
  std::filesystem::path junit_file;
  bool no_backtrace = false;         // Nor the source lines of a conflict.
  std::shared_ptr<Mirrors> mirrors;  // In `out_folder`. May be null.
  // The job's own, which may lie there too. Empty unless this command made the job.
  std::vector<std::filesystem::path> source_paths;
  Baseline baseline;
  std::string fail_on = "any";  // Or "new".
};

// For a command that has been checked. Makes the folders that they need, so that a bad path is found before the run
// rather than after it, and discards whatever is in the reports' places, unless the job is made from it.
Result<> PrepareDestinations(const Destinations& destinations);

// Shows a run's text and progress on `console`.
Watcher WatchOn(Console& console);
// For Watcher::on_outage.
std::function<void(const Error&)> SayOutagesOn(Console& console);

// See DescribeUnfinished.
Result<> SayWhatIsUnfinished(const RunRecord& record, BlobSource& blobs, Console& console);

// Prints the rest of the run's text and its outcome, and writes the files that were asked for. `cluster` is the
// folder that the service was opened with. `memory_bytes` bounds the search for the cause of a failure.
Result<ExitCode> Deliver(RunService& service, const std::string& cluster, const Manifest& manifest,
                         const Destinations& destinations, Console& console,
                         std::optional<std::uint64_t> memory_bytes = {});

// The same for several runs, each of which it waits for. There is one JUnit report, the result is an array, and each
// run's files are in a folder that has its id. It prints none of their text. The exit code is the highest of theirs.
Result<ExitCode> DeliverNight(RunService& service, const std::string& cluster, std::span<const RunSummary> runs,
                              const Destinations& destinations, Console& console);

}  // namespace tine
