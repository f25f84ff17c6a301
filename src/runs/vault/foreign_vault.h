#pragma once

#include <filesystem>
#include <vector>

#include "base/ids.h"

namespace tine {

// The runs in a vault that belongs to another host, which may be using it. It takes no lock and writes nothing, so the
// list can be wrong while that host is saving, and serves only to tell the user where to look. Empty after any error.
std::vector<RunId> GlimpseRunsIn(const std::filesystem::path& vault_folder);

}  // namespace tine
