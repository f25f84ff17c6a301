#pragma once

#include "tools/coverage/comparison.h"
#include "tools/report/json.h"

namespace tine {

std::string DescribeCoverage(const CoverageComparison& comparison);

// For `tine coverage --json`, and for the page.
Json CoverageJson(const CoverageComparison& comparison);

}  // namespace tine
