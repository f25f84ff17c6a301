// `tine coverage`.
#include "tools/cli/coverage_command.h"

#include "base/quoted.h"
#include "data/store/memory_blobs.h"
#include "runs/run/run_id.h"
#include "tools/cli/baseline.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/open_service.h"
#include "tools/cli/ranked_lists.h"
#include "tools/cli/user_file.h"
#include "tools/coverage/comparison_text.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

using enum ErrorKind;

struct Flags {
  std::string cluster;
  std::string run;
  std::string night;
  std::optional<std::string> baseline;
  std::filesystem::path sum_file;
  std::filesystem::path rank_place;
  std::vector<std::string> lists;
  bool json = false;
};

struct Found {
  CoverageOfRuns coverage;
  CoverageComparison comparison;
  std::size_t going_count = 0;  // Of a night's runs. They are left out.

  Json AsJson() const {
    Json json = CoverageJson(comparison);
    json["unfinished_runs"] = going_count;
    return json;
  }
};

// A night is compared with all of the baseline, so that a job which has gone shows.
Result<CoverageOfRuns> ReadBaseline(RunService& service, const Flags& flags, const Baseline& baseline,
                                    std::span<const RunSummary> runs) {
  if (!flags.baseline) return CoverageOfRuns::Read(service, TRY(UsualBaselinesOf(service, runs)));
  std::vector<RunSummary> chosen = baseline.runs();
  if (flags.night.empty()) {
    RunSummary run = runs.front();
    baseline.Apply(run, /*is_alone=*/true);
    std::erase_if(chosen, [&](const RunSummary& other) { return other.id != run.baseline; });
  }
  CoverageOfRuns coverage = TRY(CoverageOfRuns::Read(service, chosen));
  if (!coverage.runs.empty()) return coverage;
  return Fail(kNotFound, "--baseline {} has no coverage{}", Quoted(*flags.baseline),
              chosen.empty() ? " of another run named " + Quoted(runs.front().name) : "");
}

Result<Found> Find(RunService& service, const Flags& flags) {
  std::vector<RunSummary> runs = flags.night.empty()
                                     ? std::vector{TRY(service.Describe(TRY(ResolveRun(service, flags.run)))).Summary()}
                                     : TRY(ResolveNight(service, flags.night));
  const std::string what =
      flags.night.empty() ? "run " + ToString(runs.front().id) : "the night " + Quoted(flags.night);
  const Baseline baseline = TRY(Baseline::Find(service, flags.baseline));
  const std::size_t going_count = std::erase_if(runs, [](const RunSummary& run) { return !IsFinished(run.status); });
  if (runs.empty()) return Fail(kBadInput, "{} is still going; `tine wait` for it first", what);
  Found found = {.coverage = TRY(CoverageOfRuns::Read(service, runs)), .going_count = going_count};
  if (found.coverage.runs.empty()) {
    return Fail(kNotFound,
                "{} has no coverage from a test that passed; verilate with --coverage, and have the bench call "
                "coveragep()->write()",
                what);
  }
  found.comparison = CoverageComparison::Of(found.coverage, TRY(ReadBaseline(service, flags, baseline, runs)));
  return found;
}

Result<> WriteSum(const std::filesystem::path& path, const CoverageSum& sum) {
  MemoryBlobs blobs;
  const FileReader reader(blobs, TRY(sum.Write(blobs)));
  TRY(MakeUserFolder(path.parent_path()));
  return WriteUserFile(path, [&](std::ostream& file) {
    return reader.ForEachChunk([&](ByteView chunk) -> Result<> {
      file << AsText(chunk);
      return {};
    });
  });
}

Result<ExitCode> Show(const Flags& flags) {
  TRY(CheckRunOrNight(flags.run, flags.night));
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  const Found found = TRY(Find(*service, flags));
  std::optional<RankedLists> ranked;
  if (!flags.rank_place.empty()) {
    ranked = TRY(RankedLists::Prepare(found.coverage.runs, flags.lists, flags.rank_place, !flags.night.empty()));
    TRY(ranked->Write(*service, found.coverage));
  }
  if (!flags.sum_file.empty()) TRY(WriteSum(flags.sum_file, found.coverage.sum));
  Console console;
  if (flags.json) {
    Json json = found.AsJson();
    if (ranked) json["ranking"] = ranked->AsJson();
    console.Print(abi::Stream::kStdout, Dump(json, 2));
  } else {
    console.Print(abi::Stream::kStdout, DescribeCoverage(found.comparison) + (ranked ? "\n" + ranked->Describe() : ""));
  }
  TRY(console.status());
  if (found.going_count == 0) return ExitCode::kOk;
  return Fail(kUnavailable, "this leaves out {} still going; `tine wait --night` first",
              Counted(found.going_count, "run"));
}

}  // namespace

Result<Json> CoverageView(const std::string& cluster, std::string_view path) {
  constexpr std::string_view kOfNight = "/night";
  const bool is_night = path.ends_with(kOfNight);
  if (is_night) path.remove_suffix(kOfNight.size());
  Flags flags = {.run = std::string(path)};
  const std::unique_ptr<RunService> service = TRY(OpenService(cluster));
  if (is_night) {
    flags.night = TRY(service->Describe(TRY(ResolveRun(*service, flags.run)))).spec.night;
    if (flags.night.empty()) return Fail(kNotFound, "that run is in no night");
  }
  return TRY(Find(*service, flags)).AsJson();
}

void AddCoverageCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command =
      command_line.Add(command_line.root(), "coverage", "Show what a run or a night has covered, and rank its tests",
                       [flags] { return Show(*flags); });
  AddRunOrNight(command, flags->run, flags->night);
  command.add_option("--baseline", flags->baseline, "Compare with that, and not with each job's last run")
      ->type_name("RUN|NIGHT");
  command.add_option("--write", flags->sum_file, "Write the sum, for verilator_coverage")->type_name("FILE");
  CLI::Option* rank = command
                          .add_option("--rank", flags->rank_place,
                                      "Write a list of the fewest tests that cover as much; a night's go in a folder")
                          ->type_name("FILE|DIR");
  command.add_option("--tests", flags->lists, "For --rank: the list that was run; for a night, once for each job")
      ->type_name("[JOB=]FILE")
      ->allow_extra_args(false)
      ->needs(rank);
  command.add_flag("--json", flags->json, "As a JSON object");
  AddClusterOption(command, flags->cluster);
}

}  // namespace tine
