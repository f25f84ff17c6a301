#include "tools/coverage/ranking.h"

#include <unordered_map>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "execute/task/test_list.h"
#include "tools/coverage/fewest_sets.h"

namespace tine {
namespace {

constexpr std::size_t kMostReaders = 8;
constexpr std::uint64_t kBytesPerReader = 32 << 20;

using Numbers = std::unordered_map<std::string_view, std::size_t>;  // Of the covered points, by name.

Result<PointSet> ReadCovered(const FileRef& contents, BlobSource& blobs, const Numbers& numbers) {
  const OutputFile file = {.contents = contents};
  if (!TRY(StartsAsCoverage(file, blobs))) return PointSet();
  PointSet covered(numbers.size());
  TRY(ForEachCoveragePoint(file, blobs, [&](std::string_view name, std::uint64_t count) {
    const auto found = count == 0 ? numbers.end() : numbers.find(name);
    if (found != numbers.end()) covered.set(found->second);
  }));
  return covered;
}

// For each of the run's tests. It has no size if that has no coverage.
Result<std::vector<PointSet>> ReadSets(RunService& service, const Manifest& manifest, const TestCases& tests,
                                       const Numbers& numbers) {
  const std::vector<TestsFile> files = FilesOfPassedTests(manifest.record, tests);
  std::uint64_t bytes = 0;
  for (const TestsFile& file : files) bytes += file.contents.size;
  std::vector<std::shared_ptr<BlobSource>> sources(std::min<std::uint64_t>(1 + bytes / kBytesPerReader, kMostReaders));
  for (std::shared_ptr<BlobSource>& source : sources) source = TRY(service.OpenBlobsForAnotherThread(manifest));
  Mutex mutex;
  std::vector<PointSet> sets(tests.size());
  const auto read_share = [&](std::size_t reader) -> Result<> {
    const auto start_of = [&](std::size_t share) { return files.size() * share / sources.size(); };
    for (std::size_t i = start_of(reader); i < start_of(reader + 1); ++i) {
      const PointSet covered = TRY(ReadCovered(files[i].contents, *sources[reader], numbers));
      if (covered.empty()) continue;
      const MutexLock lock(mutex);
      sets[files[i].test].resize(covered.size());
      sets[files[i].test] |= covered;
    }
    return {};
  };
  std::vector<Result<>> outcomes(sources.size());
  ForEachInParallel(sources.size(), kMostReaders, [&](std::size_t reader) { outcomes[reader] = read_share(reader); });
  for (const Result<>& outcome : outcomes) TRY(outcome);
  return sets;
}

}  // namespace

Result<Ranking> Ranking::Of(RunService& service, const CoverageOfRuns& coverage) {
  Numbers numbers;
  for (const auto& [name, count] : coverage.sum.totals()) {
    if (count != 0) numbers.emplace(name, numbers.size());
  }
  Ranking ranking;
  std::vector<std::pair<Test, PointSet>> candidates;
  for (std::size_t run = 0; run < coverage.runs.size(); ++run) {
    const Manifest manifest = TRY(service.Describe(coverage.runs[run].id));
    const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
    const TestCases tests = TRY(ListTestCases(manifest, *blobs));
    const std::vector<ListedTest> listed = TRY(ReadTestList(manifest.spec.job, *blobs)).tests;
    std::vector<PointSet> sets = TRY(ReadSets(service, manifest, tests, numbers));
    for (std::size_t i = 0; i < listed.size(); ++i) {
      if (tests[i].verdict() != TestVerdict::kPassed) continue;
      const std::chrono::nanoseconds cpu_time = tests[i].cpu_time.value_or(std::chrono::nanoseconds());
      ++ranking.passed_count;
      ranking.cpu_time_of_passed += cpu_time;
      if (sets[i].none()) continue;
      Test test = {run, listed[i].name, listed[i].seed, cpu_time, sets[i].count()};
      candidates.emplace_back(std::move(test), std::move(sets[i]));
    }
  }
  std::ranges::sort(candidates, {}, [](const auto& candidate) {
    return std::tie(candidate.first.cpu_time, candidate.first.run, candidate.first.name);
  });
  std::vector<PointSet> sets;
  sets.reserve(candidates.size());
  for (auto& [test, set] : candidates) sets.push_back(std::move(set));
  const FewestSets fewest = FewestSets::Find(sets);
  for (const auto& [set, added_points] : fewest.chosen) {
    ranking.kept.emplace_back(std::move(candidates[set].first)).added_points = added_points;
  }
  ranking.is_proved = fewest.is_proved;
  return ranking;
}

}  // namespace tine
