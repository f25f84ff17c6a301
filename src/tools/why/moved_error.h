// An assertion moves from build to build, but two assertions may also have the same words.
#pragma once

#include "tools/why/rerun_job.h"

namespace tine {

struct ErrorOfTest {
  RunId run{};
  const TestCase& test;
  std::string sentence;
};

// For two that are the same but for a line's number: whether they are shown to be one. Their sources tell, if the runs
// have those. Otherwise two models must fail in the same evaluation, and other errors must have a message of their own.
bool HasOnlyMoved(RunService& service, const ErrorOfTest& one, const ErrorOfTest& other);

}  // namespace tine
