// What a plain run of a list's tests would have found on the submitter's host, and the job leaves behind.
#pragma once

#include <string>
#include <vector>

#include "execute/task/variables.h"
#include "tools/cli/list_file.h"

namespace tine {

// For JobSpec::submitters_files: the nearest few thousand names below the list's folder, and as many below the current
// one; and each file that an argument or a variable names. Empty if no test is a bench.
Bytes DigestFilesInReach(const ListFile& file, const JobSpec& job);

// A warning for each variable of this process's that the list's commands do not get, though they, or the scripts in its
// folder, seem to read it.
std::vector<std::string> DescribeWithheldVariables(const ListFile& file, const Variables& given);

}  // namespace tine
