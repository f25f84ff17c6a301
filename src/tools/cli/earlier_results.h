// Keeping what an earlier run left at the user's destinations from being taken for this run's.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/error.h"

namespace tine {

// For a `run` or `wait` that the parser refused: discards the reports that `words` name. Since the words are not what
// was meant, as after `--junit $UNSET bench`, it spares any file that is not such a report.
Result<> DiscardReportsOfRefusedCommand(std::span<char* const> words);

}  // namespace tine
