// The values of --input and --live.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"

namespace tine {

using NamedPaths = std::map<std::string, std::filesystem::path>;

// Each value is NAME=PATH. Every error is kBadInput.
Result<NamedPaths> ParseLiveFiles(std::span<const std::string> values);

// A value may also be just PATH, which is named by its last part. A folder stands for all the files below it.
Result<NamedPaths> ListInputs(std::span<const std::string> values);
// One for each value, whether a file or a folder.
Result<std::vector<std::string>> NamesOfInputs(std::span<const std::string> values);

// Is asked about each link in a folder that leads nowhere. No program could open such an input here either, but a
// golden file that is left out is never compared, and a test's file may uncover another.
using MayLeaveOut = std::function<bool(const std::string& name)>;

// One file, or all that are below a folder. `flag` is what named it.
Result<NamedPaths> ListFilesBelow(std::string_view flag, const std::string& name, const std::filesystem::path& path,
                                  const MayLeaveOut& may_leave_out);

}  // namespace tine
