#include "tools/cli/unlike_seeds.h"

#include <algorithm>
#include <ranges>

#include "execute/task/test_list.h"
#include "runs/run/run_id.h"
#include "tools/report/test_cases.h"

namespace tine {
namespace {

// What of a run's seeds reached a task, its ancestors or its descendants.
struct SeedsUsed {
  static Result<SeedsUsed> Of(RunService& service, SavedRun& saved, const std::optional<std::string>& task);

  bool drew_entropy = false;                   // Which the job's seed decides.
  std::map<std::string, std::uint32_t> tests;  // The seeds of those that were given theirs, by name.
};

bool DrewEntropy(const SavedRun& saved, const TaskId& task) {
  const Manifest& manifest = saved.manifest();
  // The record says nothing of a task that it has not joined, and nor does that of an earlier release. Most
  // of a night's tests are random.
  const bool is_recorded = manifest.spec.provenance.origin != 0 &&
                           (task.is_root() ? IsAnswer(manifest.record.status) : saved.StepOf(task).has_value());
  if (!is_recorded && manifest.spec.job.tests) return true;
  return manifest.record.root_drew_entropy || std::ranges::any_of(saved.steps(), [&](const Step& step) {
           return step.drew_entropy && (task.Contains(step.task) || step.task.Contains(task));
         });
}

Result<SeedsUsed> SeedsUsed::Of(RunService& service, SavedRun& saved, const std::optional<std::string>& task) {
  const TaskId id = saved.TaskNamed(TRY(FindTask(saved.manifest(), saved, task.value_or("0"))));
  SeedsUsed used = {DrewEntropy(saved, id)};
  if (!saved.manifest().spec.job.tests) return used;
  const JobSpec job = TRY(service.JobOf(saved.manifest()));
  const TestList list = TRY(ReadTestList(job, saved));
  const auto has_seed = [](const auto& texts) {
    return std::ranges::any_of(texts, [](const std::string& text) { return text.contains("{seed}"); });
  };
  for (std::uint32_t number = 0; const ListedTest& test : list.tests) {
    const bool is_compared = TaskId::Root().Child(number++).Contains(id) || id.is_root();
    const TestSetup& setup = list.setups[test.setup];
    // After a shared boot, its seed is mixed into each number that it draws.
    const bool is_given = list.boot || setup.before || !setup.seeded_files.empty() || has_seed(job.arguments) ||
                          has_seed(setup.arguments) || has_seed(std::views::values(job.environment)) ||
                          has_seed(std::views::values(setup.environment));
    used.drew_entropy |= is_compared && setup.before;
    if (is_compared && is_given) used.tests[test.name] = test.seed;
  }
  return used;
}

}  // namespace

Result<std::optional<std::string>> DescribeUnlikeSeeds(RunService& service, SavedRun& first, SavedRun& second,
                                                       const std::optional<std::string>& task) {
  const SeedsUsed one = TRY(SeedsUsed::Of(service, first, task)), other = TRY(SeedsUsed::Of(service, second, task));
  const std::uint64_t seed = first.manifest().spec.job.seed;
  const auto has_other_seed = [&](const auto& test) {
    return other.tests.contains(test.first) && other.tests.at(test.first) != test.second;
  };
  const bool has_other_entropy = (one.drew_entropy || other.drew_entropy) && seed != second.manifest().spec.job.seed;
  if (!has_other_entropy && std::ranges::none_of(one.tests, has_other_seed)) return std::nullopt;
  return fmt::format(
      "the runs had different seeds, which alone may make them differ; to compare like with like, run the job of {} "
      "again with --seed {}, and compare that with {}",
      ToString(second.manifest().id), seed, ToString(first.manifest().id));
}

}  // namespace tine
