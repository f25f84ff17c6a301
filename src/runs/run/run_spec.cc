#include "runs/run/run_spec.h"

namespace tine {

std::vector<FileRef> RunSpec::Files() const {
  std::vector<FileRef> files = job.InputFiles();
  files.insert(files.begin(), job.program);
  if (given_log) files.push_back(*given_log);
  return files;
}

Result<> RunSpec::CheckName() const {
  if (night.size() > kMaxNameBytes) {
    return Fail(ErrorKind::kBadInput, "the night's name passes {} bytes; give a shorter --night", kMaxNameBytes);
  }
  if (std::max(name.size(), choice.size()) <= kMaxNameBytes) return {};
  return Fail(ErrorKind::kBadInput, "the run's name passes {} bytes; give a shorter --name", kMaxNameBytes);
}

}  // namespace tine
