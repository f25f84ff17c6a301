#include "execute/task/coverage_report.h"

#include "execute/task/coverage_sum.h"

namespace tine {

Result<> TellRootOfCoverage(TaskResult& result, TaskBlobs& blobs) {
  if (result.outcome != Outcome::kOk) return {};
  std::vector<CoverageFile> found;
  for (const auto& [name, file] : result.files) {
    if (std::optional<CoverageFile> one = TRY(AsCoverageFile(file, blobs))) found.push_back(*std::move(one));
  }
  const std::uint32_t task = blobs.task().number();
  for (std::size_t number = 0; const CoverageFile& file : found) {
    if (file.counts) result.files[fmt::format("{}{}.{}", kCoverageWorkPrefix, task, number++)] = *file.counts;
  }
  if (!found.empty()) result.message = Encode(found);
  return {};
}

}  // namespace tine
