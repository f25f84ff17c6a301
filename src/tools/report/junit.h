#pragma once

#include <ostream>

#include "runs/run/manifest.h"

namespace tine {

// A JUnit XML report of ListTestCases. Each case has the text of the child and its descendants, or both ends of it.
// That may be far more than fits in memory. The errors are those of `blobs`: the caller must look at `xml` itself.
// `cluster_flag` ends the commands that it suggests.
Result<> WriteJunitReport(const Manifest& manifest, std::string_view cluster_flag, BlobSource& blobs,
                          std::ostream& xml);

}  // namespace tine
