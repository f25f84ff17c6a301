// A night's script may not look at exit codes, and its night must not be green without a job that was refused.
#pragma once

#include <span>

#include "tools/cli/job.h"

namespace tine {

// Leaves a run that fails in the job's night, if it has one. Returns the error, which then says so.
Error RecordRefusal(const JobFlags& flags, Error error, const std::string& cluster);

// The same, for a command line that could not be parsed. `words` follow "tine".
Error RecordRefusedCommand(std::span<char* const> words, Error error);

}  // namespace tine
