#pragma once

#include "execute/task/test_list.h"

namespace tine {

// An input log goes by tasks' ids, and a test's id is its place in its list. This writes the log of a run of `earlier`
// again, so that each test of `list` finds the values of the test that had its name.
Result<FileRef> MatchLogByName(const FileRef& log, const TestList& earlier, const TestList& list, BlobSource& source,
                               BlobSink& sink);

}  // namespace tine
