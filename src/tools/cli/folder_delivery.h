#pragma once

#include "runs/run/manifest.h"
#include "tools/cli/output_files.h"
#include "tools/client/user_folder.h"

namespace tine {

// Does to the current folder what a program that was started directly did, in its order. If it can tell that some of
// that cannot be done, it does none. Otherwise it stops at the first failure, so that nothing is removed in favour of a
// file that could not be written.
Result<> DeliverToUserFolder(const Manifest& manifest, BlobSource& blobs, Mirrors& mirrors, const UserFolder& folder,
                             Console& console);

}  // namespace tine
