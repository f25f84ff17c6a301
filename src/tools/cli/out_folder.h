// An --out folder that may have been used before, and may hold the user's own files. journal/receipts.md has the
// reasons.
#pragma once

#include "tools/cli/delivery.h"
#include "tools/cli/output_files.h"

namespace tine {

// Calls `write`, which puts `outputs` there. First it removes what earlier runs wrote that could pass for this run's,
// and afterwards it notes what was written. A file that it cannot show to be an earlier run's is never removed.
Result<> ReplaceEarlierOutputs(RunService& service, const Manifest& manifest, std::span<const Output> outputs,
                               const Destinations& destinations, BlobSource& blobs, Console& console,
                               const std::function<Result<>()>& write);

}  // namespace tine
