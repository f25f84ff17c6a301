#include "cluster/catalog/job_parts.h"

#include "cluster/catalog/example_cluster.h"
#include "cluster/catalog/proposal.h"

namespace tine {
namespace {

RunSpec WithInputs(int first, int count) {
  RunSpec spec{.job = {.program = FileNamed("program"), .arguments = {"-v"}, .seed = 5}};
  for (int i = first; i < first + count; ++i) spec.job.inputs[std::to_string(i)] = FileNamed(std::to_string(i));
  return spec;
}

RunEntry Placed(const JobParts& job, RunId run) {
  Proposal proposal({.id = run, .spec = {.job = job.job}, .parts = job.parts});
  EXPECT_TRUE(proposal.Next(ViewOf(400)));
  return proposal.entry();
}

TEST(JobParts, ASmallJobIsInItsEntryWithAPartForEachFile) {
  const RunSpec spec = WithInputs(0, kInputGroups);
  const JobParts job = JobParts::Of(spec).value();
  EXPECT_EQ(Encode(job.job), Encode(spec.job));
  EXPECT_EQ(job.parts.size(), kInputGroups + 1);
  EXPECT_EQ(job.lists.size(), 0);
}

TEST(JobParts, TheEntryOfALargeJobIsSmallAndItsPartsHaveEveryFile) {
  RunSpec spec = WithInputs(0, 10'000);
  spec.job.inputs["the program again"] = spec.job.program;
  JobParts job = JobParts::Of(spec).value();
  const RunEntry entry = Placed(job, RunId{1});
  EXPECT_LT(EncodeEntry(entry).size(), 4 << 10);
  std::set<FileRef> kept;
  for (const Part& part : entry.parts) {
    const std::vector<FileRef> files = ListFiles(part, job.lists).value();
    EXPECT_LE(files.size(), part.most_files());
    kept.insert(files.begin(), files.end());
  }
  for (const FileRef& file : spec.Files()) ASSERT_TRUE(kept.contains(file));
  EXPECT_EQ(Encode(LoadJob(entry, job.lists).value()), Encode(spec.job));
  EXPECT_TRUE(HasJob(entry, spec.job));
  spec.job.arguments[0] = "-w";
  EXPECT_FALSE(HasJob(entry, spec.job));
}

TEST(JobParts, RunsThatShareAnInputKeepItOnTheSameNodes) {
  const auto holders = [](const RunSpec& spec, RunId run) {
    const RunEntry entry = Placed(JobParts::Of(spec).value(), run);
    return NodesOf(std::ranges::find(entry.parts, GroupOf(FileNamed("700")), &Part::role)->holders);
  };
  EXPECT_EQ(holders(WithInputs(0, 1000), RunId{1}), holders(WithInputs(500, 300), RunId{2}));
}

TEST(JobParts, AJobWhosePartWasGivenUpIsNeverTakenForOneWithNoArguments) {
  JobParts job = JobParts::Of(WithInputs(0, 1000)).value();
  EXPECT_EQ(LoadJob({.spec = {.job = job.job}}, job.lists).error().kind, ErrorKind::kNotFound);
}

}  // namespace
}  // namespace tine
