#pragma once

#include <ostream>

#include "tools/report/test_cases.h"

namespace tine {

// A JUnit XML report is these two, around one suite for each run.
inline constexpr std::string_view kJunitStart = "<?xml version=\"1.0\"?>\n<testsuites>\n";
inline constexpr std::string_view kJunitEnd = "</testsuites>\n";

// Each case has the text of the child and its descendants, or both ends of it. That may be far more than fits in
// memory. The errors are those of `blobs`: the caller must look at `xml` itself. `cluster_flag` ends the commands that
// it suggests.
Result<> WriteJunitSuite(const Manifest& manifest, const std::string& suite, const TestCases& cases,
                         std::string_view cluster_flag, BlobSource& blobs, std::ostream& xml);

}  // namespace tine
