// An output's permissions, unless they are 644. They are in the name of a second, empty output, so that they are
// hashed, saved and exported with the first: again.sh.tine-mode-755 is beside again.sh.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "execute/task/result.h"

namespace tine {

using OutputModes = std::map<std::string, std::uint16_t>;  // By name in a test's folder.

// To the result of a test that has been judged, for those of them that it has.
void AddOutputModes(const OutputModes& modes, const std::string& test, const TaskId& maker, TaskResult& result);

struct NotedMode {
  std::string_view output;
  std::uint16_t mode = 0;
};
// Nothing, unless it is such a second output.
std::optional<NotedMode> ReadNotedMode(std::string_view name, const FileRef& contents);

}  // namespace tine
