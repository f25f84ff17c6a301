#include "tools/coverage/run_coverage.h"

#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "tools/report/test_groups.h"

namespace tine {
namespace {

// It has only summaries, and like a cluster lists no more of them than it is asked for.
class CountingService final : public RunService {
 public:
  std::vector<RunSummary> runs;  // Oldest first.
  std::size_t listings = 0;

  Result<Listing> ListSome(const Wanted& wanted) override {
    ++listings;
    Listing listing;
    for (const auto& [job, time] : wanted.last_before) {
      const auto is_earlier = [&](const RunSummary& run) { return run.job_key() == job && run.submit_time < time; };
      const auto last = std::find_if(runs.rbegin(), runs.rend(), is_earlier);
      if (last != runs.rend()) listing.runs.push_back(*last);
    }
    return listing;
  }

  Result<std::vector<RunSummary>> List() override { return Refuse(); }
  Result<> Store(const RunSpec& /*spec*/, const FileRef& /*file*/, BlobSource& /*source*/) override { return Refuse(); }
  Result<RunId> Submit(RunId /*run*/, const RunSpec& /*spec*/) override { return Refuse(); }
  Result<> Import(const Manifest& /*manifest*/, BlobSource& /*source*/, RunId /*original*/) override {
    return Refuse();
  }
  Result<Manifest> Wait(RunId /*run*/, const Watcher& /*watcher*/) override { return Refuse(); }
  Result<Manifest> Describe(RunId /*run*/) override { return Refuse(); }
  Result<std::optional<TestLogs>> FetchTestLogs(const Manifest& /*manifest*/, std::uint32_t /*number*/) override {
    return Refuse();
  }
  Result<std::shared_ptr<BlobSource>> OpenBlobs(const Manifest& /*manifest*/) override { return Refuse(); }
  Result<std::shared_ptr<BlobSource>> OpenBlobsForAnotherThread(const Manifest& /*run*/) override { return Refuse(); }
  Result<std::shared_ptr<BlobSource>> OpenTrail(const Manifest& /*manifest*/) override { return Refuse(); }
  Result<Activity> Observe(RunId /*run*/) override { return Refuse(); }
  Result<> Cancel(RunId /*run*/) override { return Refuse(); }
  Result<std::vector<NodeId>> Remove(RunId /*run*/) override { return Refuse(); }

 private:
  static std::unexpected<Error> Refuse() { return Fail(ErrorKind::kUnavailable, "there are only summaries"); }
};

// Adds runs of a few jobs, and returns some of them as a night.
std::vector<RunSummary> AddRuns(unsigned seed, unsigned percent_aborted, CountingService& service) {
  std::mt19937 random(seed);
  std::vector<RunSummary> night;
  for (std::uint64_t number = 1; number <= 100; ++number) {
    RunSummary& run = service.runs.emplace_back();
    run.id = RunId{number};
    run.name = fmt::format("job{}", random() % 8);
    run.submit_time = std::chrono::milliseconds(number);
    run.status = random() % 100 < percent_aborted ? RunStatus::kAborted : RunStatus::kOk;
    run.test_count = 1;
    if (random() % 2 == 0) night.push_back(run);
  }
  return night;
}

// Each job's last run that was not aborted and is not of the night, unless four aborted ones lie between.
std::vector<RunId> PlainBaselines(std::span<const RunSummary> all, std::span<const RunSummary> night) {
  std::vector<RunId> baselines;
  for (const RunSummary& run : night) {
    unsigned aborted = 0;
    for (const RunSummary& other : all | std::views::reverse) {
      if (other.name != run.name || other.id >= run.id) continue;
      if (std::ranges::count(night, other.id, &RunSummary::id) > 0) continue;
      if (other.status == RunStatus::kOk && std::ranges::count(baselines, other.id) == 0) baselines.push_back(other.id);
      if (other.status == RunStatus::kOk || ++aborted == 4) break;
    }
  }
  return baselines;
}

TEST(NightsBaselines, AgreeWithAPlainModelAndTakeOneListingUnlessRunsWereAborted) {
  for (unsigned seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    CountingService service;
    const unsigned percent_aborted = seed % 3 * 35;
    const std::vector<RunSummary> night = AddRuns(seed, percent_aborted, service);
    std::vector<RunId> found;
    std::ranges::transform(UsualBaselinesOf(service, night).value(), std::back_inserter(found), &RunSummary::id);
    EXPECT_EQ(found, PlainBaselines(service.runs, night));
    EXPECT_TRUE(percent_aborted > 0 || service.listings == 1);
  }
}

TEST(NightsBaselines, OneListingJudgesTheFailuresOfAllItsRuns) {
  CountingService service;
  const std::vector<RunSummary> night = AddRuns(/*seed=*/1, /*percent_aborted=*/0, service);
  const LastRuns listed = LastRuns::Before(service, night).value();
  for (const RunSummary& run : night) {
    RunTests failed{run, {{.task = TaskId::Root().Child(0), .failure = "wrong sum", .name = "alu"}}};
    ASSERT_TRUE(MarkNewFailures(service, {&failed, 1}, &listed));
    const bool is_first_of_job = std::ranges::find(service.runs, run.name, &RunSummary::name)->id == run.id;
    EXPECT_EQ(failed.tests[0].novelty, is_first_of_job ? Novelty::kUnknown : Novelty::kNewError);
  }
  EXPECT_EQ(service.listings, 1);
}

}  // namespace
}  // namespace tine
