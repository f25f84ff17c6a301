// Whether a test of a list has passed, and if not, why.
#pragma once

#include "execute/task/out_files.h"
#include "execute/task/test_list.h"

namespace tine {

// The files that one of a test's `logs` stands for: that file, those in that folder, or those that match that glob.
Result<std::vector<std::string>> FindLogs(const std::string& log, OutFiles& files);

// `files` are those of a test that has ended, with its text. `logs` are the setup's, with its seed filled in. `failure`
// is what rule 7 has against it. The result is nothing if it has passed, or else a reason whose first line stands
// alone.
Result<std::optional<std::string>> JudgeTest(const TestSetup& setup, const std::vector<std::string>& logs,
                                             const std::optional<std::string>& failure, OutFiles& files,
                                             BlobSource& inputs);

}  // namespace tine
