// Which task is to blame for a run that failed, and what it said. None of it is in a hash.
#pragma once

#include "runs/run/record.h"

namespace tine {

// `reason` is the root's, and `transcript` its whole one.
Result<Cause> FindCause(std::string_view reason, const Transcript& transcript, BlobSource& source);

}  // namespace tine
