#pragma once

#include <ostream>

#include "runs/run/manifest.h"

namespace tine {

// A JUnit XML report with one test case for each child that the root joined, in that order. A case fails if that child
// failed, or brought the conflict. It has the text of the child and its descendants.
// That may be far more than fits in memory. The errors are those of `blobs`: the caller must look at `xml` itself.
Result<> WriteJunitReport(const Manifest& manifest, BlobSource& blobs, std::ostream& xml);

}  // namespace tine
