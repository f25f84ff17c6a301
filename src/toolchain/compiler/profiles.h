#pragma once

#include "base/error.h"
#include "toolchain/compiler/toolchain.h"

namespace tine {

// For -fprofile-use=FOLDER, clang reads FOLDER/default.profdata. This makes that from all the raw profiles under the
// folder, if any of them is newer. Many compilers may do so at once.
Result<> MergeProfiles(const Toolchain& toolchain, const Arguments& given);

}  // namespace tine
