#include "runs/run/run_spec.h"

namespace tine {

std::vector<FileRef> RunSpec::Files() const {
  std::vector<FileRef> files = job.InputFiles();
  files.insert(files.begin(), job.program);
  if (given_log) files.push_back(*given_log);
  return files;
}

Result<> RunSpec::CheckName() const {
  std::size_t label_bytes = 0;
  for (const auto& [key, value] : labels) label_bytes += key.size() + 1 + value.size();
  if (label_bytes > kMaxLabelBytes) {
    return Fail(ErrorKind::kBadInput, "the run's labels pass {} bytes; give fewer or shorter --label", kMaxLabelBytes);
  }
  if (night.size() > kMaxNameBytes) {
    return Fail(ErrorKind::kBadInput, "the night's name passes {} bytes; give a shorter --night", kMaxNameBytes);
  }
  if (std::max(name.size(), choice.size()) <= kMaxNameBytes) return {};
  return Fail(ErrorKind::kBadInput, "the run's name passes {} bytes; give a shorter --name", kMaxNameBytes);
}

}  // namespace tine
