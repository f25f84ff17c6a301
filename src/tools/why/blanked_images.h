// A list's folder is packed whole, so a command's images have the files of every test.
#pragma once

#include "tools/why/rerun_job.h"

namespace tine {

// The run, as if the images of that test withheld each file that only its other tests were given.
// `source` has the run's files. The new images are stored in `home`.
Result<SavedJob> BlankOtherTestsFiles(SavedJob run, std::uint32_t test, BlobSource& source, RunService& home);

}  // namespace tine
