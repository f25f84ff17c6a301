#include "tools/coverage/run_coverage.h"

#include <set>
#include <unordered_map>

#include "runs/run/outputs.h"
#include "tools/report/test_groups.h"

namespace tine {
namespace {

Result<std::vector<FileRef>> FilesThatMayBeCoverage(const Manifest& manifest, BlobSource& blobs) {
  const RunRecord& record = manifest.record;
  std::vector<FileRef> files;
  if (!manifest.spec.job.tests) {
    for (const RunRecord::NamedFile* file : InReadingOrder(record)) files.push_back(file->second);
  } else if (const auto sum = record.files.find(kCoverageSumName); sum != record.files.end()) {
    files.push_back(sum->second);
  } else if (!IsAnswer(record.status)) {
    for (const TestsFile& file : FilesOfPassedTests(record, TRY(ListTestCases(manifest, blobs)))) {
      files.push_back(file.contents);
    }
  }
  return files;
}

// `listed` has the last run before each of `passed_over`, of which `run` is one.
Result<std::optional<RunSummary>> UsualBaselineOf(RunService& service, const RunSummary& run,
                                                  const std::set<RunId>& passed_over, const LastRuns& listed) {
  constexpr unsigned kMostAborted = 4;
  if (run.baseline) {
    if (*run.baseline == RunId{}) return std::nullopt;
    const Result<RunSummary> given = service.Summarise(*run.baseline);
    if (!given && given.error().kind == ErrorKind::kUnavailable) return std::unexpected(given.error());
    return given ? std::optional(*given) : std::nullopt;
  }
  LastRuns::Time before = run.submit_time;
  for (unsigned aborted = 0; aborted < kMostAborted;) {
    const LastRuns earlier = aborted == 0 ? LastRuns() : TRY(LastRuns::List(service, {{run.job_key(), before}}));
    const RunSummary* last = (aborted == 0 ? listed : earlier).Find(run.job_key(), before);
    if (last == nullptr) break;
    before = last->submit_time;
    if (passed_over.contains(last->id)) continue;
    if (IsAnswer(last->status)) return *last;
    ++aborted;
  }
  return std::nullopt;
}

}  // namespace

std::vector<TestsFile> FilesOfPassedTests(const RunRecord& record, const TestCases& tests) {
  std::unordered_map<std::string_view, std::size_t> passed;
  for (std::size_t i = 0; i < tests.size(); ++i) {
    if (tests[i].verdict() == TestVerdict::kPassed) passed.emplace(tests[i].name, i);
  }
  std::vector<TestsFile> files;
  for (const RunRecord::NamedFile* file : InReadingOrder(record)) {
    const std::string_view name = file->first;
    const auto test = name.contains('/') ? passed.find(name.substr(0, name.find('/'))) : passed.end();
    if (test != passed.end()) files.push_back({test->second, file->second});
  }
  return files;
}

Result<CoverageOfRuns> CoverageOfRuns::Read(RunService& service, std::span<const RunSummary> runs) {
  CoverageOfRuns all;
  for (const RunSummary& run : runs) {
    const Manifest manifest = TRY(service.Describe(run.id));
    const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
    bool has_any = false;
    for (const FileRef& contents : TRY(FilesThatMayBeCoverage(manifest, *blobs))) {
      const OutputFile file = {.contents = contents};
      if (!TRY(StartsAsCoverage(file, *blobs))) continue;
      TRY(all.sum.Add({.whole = file}, *blobs));
      has_any = true;
    }
    if (has_any) all.runs.push_back(run);
  }
  return all;
}

Result<std::vector<RunSummary>> UsualBaselinesOf(RunService& service, std::span<const RunSummary> runs) {
  std::set<RunId> own, found;
  for (const RunSummary& run : runs) own.insert(run.id);
  const LastRuns listed = TRY(LastRuns::Before(service, runs));
  std::vector<RunSummary> baselines;
  for (const RunSummary& run : runs) {
    const std::optional<RunSummary> baseline = TRY(UsualBaselineOf(service, run, own, listed));
    if (baseline && found.insert(baseline->id).second) baselines.push_back(*baseline);
  }
  return baselines;
}

}  // namespace tine
