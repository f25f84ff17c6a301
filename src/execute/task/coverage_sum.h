// Adds up Verilator's coverage files, with the result that `verilator_coverage --write` has. Nearly all of such a file
// is the names of its points, which are the same from test to test. So its maker also saves just the counts.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string_view>

#include "execute/task/result.h"

namespace tine {

inline constexpr const char* kCoverageSumName = "coverage.dat";
inline constexpr std::string_view kCoverageHeader = "# SystemC::Coverage-3\n";

// Counts and partial sums are among a task's files, so that they are saved as those are, but are no outputs of the job.
// No program can make such a name.
inline constexpr std::string_view kCoverageWorkPrefix = "coverage.dat//";
inline bool IsCoverageWork(std::string_view name) { return name.starts_with(kCoverageWorkPrefix); }

struct CoverageFile {
  OutputFile whole;
  std::optional<OutputFile> counts;  // An encoded vector of them. A small file has none.
  Hash points;                       // With `counts`: of their names, in that order.
  TINE_FIELDS(whole, counts, points)
};

using VisitPoint = std::function<void(std::string_view name, std::uint64_t count)>;
Result<> ForEachCoveragePoint(const OutputFile& file, BlobSource& source, const VisitPoint& visit);
Result<bool> StartsAsCoverage(const OutputFile& file, BlobSource& source);

// Nothing, if it is some other kind of file.
Result<std::optional<CoverageFile>> AsCoverageFile(const OutputFile& file, TaskBlobs& blobs);

// How much SumCoverageFiles would read.
std::uint64_t BytesToSum(std::span<const CoverageFile> files);

// It holds the name of each distinct point in memory.
class CoverageSum {
 public:
  Result<> Add(const CoverageFile& file, BlobSource& source);
  Result<FileRef> Write(BlobSink& sink) const;
  const std::map<std::string, std::uint64_t>& totals() const { return totals_; }

 private:
  std::map<std::string, std::uint64_t> totals_;
  std::map<Hash, std::vector<std::uint64_t*>> layouts_;  // By CoverageFile::points.
};

Result<OutputFile> SumCoverageFiles(std::span<const CoverageFile> files, TaskBlobs& blobs);

}  // namespace tine
