// An --out folder that may have been used before, and may hold the user's own files. journal/receipts.md has the
// reasons.
#pragma once

#include "tools/cli/delivery.h"
#include "tools/cli/output_files.h"
#include "tools/report/test_cases.h"

namespace tine {

// Puts `outputs` there, with their receipt. First it removes what earlier runs wrote that could pass for this run's. A
// file that the receipt does not have, by name and by contents, is never removed. If tests of other runs stay, the
// summed coverage is that of all the folder's tests. `tests` must have each test that did not pass.
Result<> FillOutFolder(RunService& service, const Manifest& manifest, const TestCases& tests,
                       std::vector<Output> outputs, const Destinations& destinations, BlobSource& blobs,
                       Console& console);

}  // namespace tine
