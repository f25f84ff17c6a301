#include "run/run_spec.h"

namespace tine {

std::vector<FileRef> RunSpec::Files() const {
  std::vector<FileRef> files = {job.program};
  for (const auto& [name, file] : job.inputs) files.push_back(file);
  if (given_log) files.push_back(*given_log);
  return files;
}

bool IsPlainRelativeName(std::string_view name) {
  const std::string parts = fmt::format("/{}/", name);
  return !parts.contains('\0') && !parts.contains("//") && !parts.contains("/./") && !parts.contains("/../");
}

}  // namespace tine
