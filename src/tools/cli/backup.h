// A folder of exports that can be added to. docs/formats/export.md describes it.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/error.h"
#include "base/ids.h"

namespace tine {

inline constexpr std::string_view kExportExtension = ".tine";

std::filesystem::path ExportPath(const std::filesystem::path& folder, RunId run);

using ExportsByRun = std::multimap<RunId, std::filesystem::path>;
Result<ExportsByRun> ListExports(const std::filesystem::path& folder);

// Adds each finished run that the user may read, unless `folder` has it whole and with its present owner. It reads all
// of the backup. It goes on past a run that it cannot export or mend, says so, and fails in the end.
Result<> BackUp(const std::string& cluster_folder, const std::filesystem::path& folder);

}  // namespace tine
