// Keeping what an earlier run left at the user's destinations from being taken for this run's.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "tools/cli/delivery.h"

namespace tine {

// For a `run` or `wait` that the parser refused: discards the reports that `words` name. Since the words are not what
// was meant, as after `--junit $UNSET bench`, it spares any file that is not such a report.
Result<> DiscardReportsOfRefusedCommand(std::span<char* const> words);

// For a run with a list, before its files are written. Removes each log and coverage file that the run would have
// overwritten, but lacks. Other files in its tests' folders may be the user's own, so it only points those out.
Result<> DiscardEarlierTestFiles(const Manifest& manifest, const Destinations& destinations, BlobSource& blobs,
                                 Console& console);

}  // namespace tine
