// Which task is to blame for a run that failed, and what it said. None of it is in a hash.
#pragma once

#include "execute/task/spec.h"
#include "runs/run/record.h"

namespace tine {

// `reason` is the root's, and `transcript` its whole one.
Result<Cause> FindCause(std::string_view reason, const Transcript& transcript, const JobSpec& job, BlobSource& source);

// A task that exits or aborts usually has. Its last line then belongs in its reason.
bool HasJustSaidWhy(std::string_view reason);
std::string WithLastWords(std::string reason, std::string_view words);

}  // namespace tine
