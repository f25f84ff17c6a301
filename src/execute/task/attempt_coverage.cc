// The sum of a list's coverage. Once the root has joined the tests it forks rounds of further children, which run no
// program. Each adds up some of the last round's files, until one is left. See journal/coverage.md.
#include "execute/task/attempt.h"
#include "execute/task/coverage_report.h"
#include "execute/task/coverage_sum.h"
#include "execute/task/join_reports.h"

namespace tine {
namespace {

using CoverageFiles = std::vector<CoverageFile>;
constexpr std::string_view kWhat = "list of coverage files";

// These decide a run's steps, so a change needs new rules.
constexpr std::uint64_t kBytesForEach = 256 << 20;
constexpr std::uint64_t kFewestFilesForEach = 16;
constexpr std::uint64_t kMostFilesForEach = 256;

std::uint32_t TasksToSum(const CoverageFiles& files) {
  const auto each =
      std::clamp(kBytesForEach * files.size() / (1 + BytesToSum(files)), kFewestFilesForEach, kMostFilesForEach);
  return static_cast<std::uint32_t>((files.size() + each - 1) / each);
}

Result<CoverageFiles> CoverageFilesIn(ByteView reports) {
  CoverageFiles files;
  for (const ByteView message : ReportsOfKind(reports, abi::JoinReport::kMessage)) {
    std::ranges::move(TRY(Decode<CoverageFiles>(message, kWhat)), std::back_inserter(files));
  }
  return files;
}

}  // namespace

Result<> Attempt::SumCoverage(ByteView reports_of_tests) {
  auto first_child = static_cast<std::uint32_t>(test_.list()->tests.size());
  for (CoverageFiles files = TRY(CoverageFilesIn(reports_of_tests)); !files.empty();) {
    files_.ForgetJoined(kCoverageWorkPrefix);
    const std::uint32_t count = TasksToSum(files);
    const FileRef list = TRY(WriteFile(stage_.blobs, Encode(files)));
    TRY(children_.Fork({.parent = id_, .first_child = first_child, .count = count, .files = list}));
    const abi::Join all = {.first_child = std::exchange(first_child, first_child + count), .count = count};
    files = TRY(CoverageFilesIn(TRY(inspector_ != nullptr ? inspector_->Join(all) : children_.Join(all)).reports));
  }
  return {};
}

Result<TaskResult> Attempt::SumShareOfCoverage() {
  if (inspector_ != nullptr) {
    return Fail(ErrorKind::kBadInput, "task {} only sums coverage, and runs no program", id_.ToString());
  }
  const ForkSpec& fork = *task_.fork;
  const auto files =
      TRY(Decode<CoverageFiles>(TRY(FileReader(stage_.blobs, fork.files, fork.parent).ReadAll()), kWhat));
  const auto start_of = [&](std::int64_t index) { return files.begin() + (std::ssize(files) * index / fork.count); };
  const OutputFile sum = TRY(SumCoverageFiles({start_of(task_.index), start_of(task_.index + 1)}, stage_.blobs));
  if (fork.count == 1) {
    result_.files[kCoverageSumName] = sum;
  } else {
    result_.files[fmt::format("{}{}", kCoverageWorkPrefix, id_.number())] = sum;
    TRY(TellRootOfCoverage(result_, stage_.blobs));
  }
  return std::move(result_);
}

}  // namespace tine
