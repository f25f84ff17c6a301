#include "execute/task/output_modes.h"

#include <sys/stat.h>

#include <charconv>

#include "base/relative_name.h"
#include "execute/task/test_list.h"

namespace tine {
namespace {

constexpr std::string_view kInfix = ".tine-mode-";
constexpr std::size_t kDigits = 3;
constexpr std::uint16_t kUsualMode = 0644;

}  // namespace

void AddOutputModes(const OutputModes& modes, const std::string& test, const TaskId& maker, TaskResult& result) {
  for (const auto& [name, mode] : modes) {
    const std::string output = fmt::format("{}/{}", test, name);
    const bool is_text = name == kStdoutLog || name == kStderrLog;
    if ((mode & ACCESSPERMS) == kUsualMode || is_text || !result.files.contains(output)) continue;
    const std::string note = fmt::format("{}{}{:03o}", output, kInfix, mode & ACCESSPERMS);
    if (RivalIn(result.files, note) == nullptr) result.files[note] = {maker, FileRef()};
  }
}

std::optional<NotedMode> ReadNotedMode(std::string_view name, const FileRef& contents) {
  if (contents.size != 0 || name.size() <= kInfix.size() + kDigits) return std::nullopt;
  NotedMode noted = {.output = name.substr(0, name.size() - kInfix.size() - kDigits)};
  const char* const end = name.data() + name.size();
  if (!name.substr(noted.output.size()).starts_with(kInfix)) return std::nullopt;
  if (std::from_chars(end - kDigits, end, noted.mode, 8).ptr != end) return std::nullopt;
  return noted;
}

}  // namespace tine
