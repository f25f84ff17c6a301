#pragma once

#include <filesystem>
#include <string>

namespace tine {

// Says so on stderr if the program is linked with a call that starts another, and no host that would run it can confine
// a tool. The job is submitted anyway, since it may never reach that code. `cluster_folder` is empty for this host.
void WarnIfToolsCannotStart(const std::filesystem::path& program, const std::string& cluster_folder);

}  // namespace tine
