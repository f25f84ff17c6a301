#include "tools/cli/ranked_lists.h"

#include <fstream>
#include <ranges>

#include "base/quoted.h"
#include "runs/run/run_id.h"
#include "tools/cli/list_choice.h"
#include "tools/cli/user_file.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using enum ErrorKind;

constexpr std::string_view kFirstWords = "# From `tine coverage --rank`:";

// A job's name may have an equals sign, and so may a path.
Result<std::string> ListOf(const RunSummary& run, std::span<const RunSummary> all,
                           const std::vector<std::string>& given, std::set<std::string>& unused) {
  const auto is_for = [](const std::string& word, const RunSummary& one) { return word.starts_with(one.name + "="); };
  auto found = std::ranges::find_if(given, [&](const std::string& word) { return is_for(word, run); });
  const bool is_named = found != given.end();
  const bool is_one_job = std::ranges::count(all, run.name, &RunSummary::name) == std::ssize(all);
  if (!is_named && is_one_job) found = given.begin();
  if (found == given.end()) {
    return Fail(kBadInput, "--rank needs the list that {} was run with; add --tests {}FILE", Quoted(run.name),
                is_one_job ? "" : OneLine(run.name) + "=");
  }
  unused.erase(*found);
  return is_named ? found->substr(run.name.size() + 1) : *found;
}

std::string FileNameFor(const RunSummary& run, std::set<std::string>& taken) {
  constexpr std::size_t kMostBytes = 200;
  std::string name = run.name.substr(0, kMostBytes);
  std::ranges::replace_if(name, [](unsigned char c) { return std::isalnum(c) == 0 && c != '-'; }, '_');
  return (taken.insert(name).second ? name : fmt::format("{}.{}", name, ToString(run.id))) + ".toml";
}

bool WasRanked(const fs::path& path) {
  std::string line;
  std::ifstream file(path);
  return std::getline(file, line) && line.starts_with(kFirstWords);
}

}  // namespace

Result<RankedLists> RankedLists::Prepare(std::span<const RunSummary> runs, const std::vector<std::string>& given,
                                         const fs::path& place, bool is_night) {
  RankedLists lists;
  std::set<std::string> unused(given.begin(), given.end()), file_names;
  std::map<std::string, std::shared_ptr<ListFile>> read;
  std::vector<fs::path> sources;
  for (const RunSummary& run : runs) {
    if (run.test_count == 0) return Fail(kBadInput, "run {} had no --tests, so it cannot be ranked", ToString(run.id));
    const std::string path = TRY(ListOf(run, runs, given, unused));
    if (!read.contains(path)) {
      ListFile& list = *(read[path] = std::make_shared<ListFile>(TRY(ListFile::Read(path))));
      // One that was itself ranked may be replaced.
      for (const auto& source : list.sources | std::views::drop(list.kept ? 1 : 0)) sources.push_back(source.path);
    }
    lists.jobs_.push_back({run, read[path], is_night ? place / FileNameFor(run, file_names) : place});
  }
  if (!unused.empty()) return Fail(kBadInput, "--tests {} is for no job that has coverage", Quoted(*unused.begin()));
  for (const Job& job : lists.jobs_) {
    if (std::error_code ignored; IsAmong(job.file, sources) || fs::is_directory(job.file, ignored)) {
      return Fail(kBadInput, "{} is a folder, or one of the lists that are ranked; give --rank another place",
                  job.file.native());
    }
  }
  TRY(MakeUserFolder(is_night ? place : place.parent_path()));
  return lists;
}

Result<std::string> RankedLists::TextOfList(RunService& service, std::size_t number) {
  Job& job = jobs_[number];
  const Manifest manifest = TRY(service.Describe(job.run.id));
  const JobSpec spec = TRY(service.JobOf(manifest));
  const TestList saved = TRY(ReadTestList(manifest.spec.job, *TRY(service.OpenBlobs(manifest))));
  KeptTests kept = {.from = job.list->path,
                    .run_seed = spec.seed,
                    .seed_multiplier = saved.seed_multiplier.value_or(1),
                    .arguments = spec.arguments,
                    .environment = spec.environment};
  for (const Ranking::Test& test : ranking_.kept) {
    if (test.run == number) kept.seeds.emplace(test.name, test.seed);
  }
  job.kept_count = kept.seeds.size();
  job.has_inputs = !spec.inputs.empty();
  if (kept.seeds.empty()) return "";
  job.list->kept = kept;
  TRY(ChooseTests(*job.list, {.seed_multiplier = kept.seed_multiplier}, kept.run_seed));
  return fmt::format("{} the tests of run {} to keep, with their seeds.\n{}", kFirstWords, ToString(job.run.id),
                     TRY(kept.AsToml(job.file)));
}

Result<> RankedLists::Write(RunService& service, const CoverageOfRuns& coverage) {
  ranking_ = TRY(Ranking::Of(service, coverage));
  if (ranking_.kept.empty()) return Fail(kBadInput, "no test has covered any point, so there is none to keep");
  std::vector<std::string> texts(jobs_.size());
  for (std::size_t i = 0; i < jobs_.size(); ++i) texts[i] = TRY(TextOfList(service, i));
  for (std::size_t i = 0; i < jobs_.size(); ++i) {
    const auto fill = [&](std::ostream& file) -> Result<> {
      file << texts[i];
      return {};
    };
    // An earlier ranking's would pass for this one's.
    if (texts[i].empty() && WasRanked(jobs_[i].file)) TRY(DiscardUserFile(jobs_[i].file));
    if (!texts[i].empty()) TRY(WriteUserFile(jobs_[i].file, fill));
  }
  return {};
}

std::string RankedLists::Describe() const {
  constexpr std::size_t kMostShown = 20;
  std::string text = fmt::format("{:>8}  {:>8}  {:>10}  TEST\n", "ADDS", "COVERS", "SEED");
  std::chrono::nanoseconds cpu_time{};
  for (const Ranking::Test& test : ranking_.kept) cpu_time += test.cpu_time;
  for (const Ranking::Test& test : ranking_.kept | std::views::take(kMostShown)) {
    text += fmt::format("{:8}  {:8}  {:10}  {}{}\n", test.added_points, test.covered_points, test.seed,
                        OneLine(test.name), jobs_.size() == 1 ? "" : " of " + OneLine(jobs_[test.run].run.name));
  }
  if (ranking_.kept.size() > kMostShown) text += fmt::format("and {} more\n", ranking_.kept.size() - kMostShown);
  text += fmt::format("\nTo cover the same points takes {} of the {} that passed, and {} of their {}. {}\n",
                      ranking_.kept.size(), Counted(ranking_.passed_count, "test"), DescribeDuration(cpu_time),
                      DescribeDuration(ranking_.cpu_time_of_passed),
                      ranking_.is_proved ? "No fewer can." : "None can be left out, though fewer others might do.");
  for (const Job& job : jobs_) {
    text += job.kept_count == 0
                ? fmt::format("  none of {}'s is needed\n", OneLine(job.run.name))
                : fmt::format("  {} has {} of {}{}\n", OneLine(job.file), Counted(job.kept_count, "test"),
                              OneLine(job.run.name), job.has_inputs ? "; give its --input again" : "");
  }
  return text;
}

Json RankedLists::AsJson() const {
  Json tests = Json::array(), lists = Json::array();
  for (const Ranking::Test& test : ranking_.kept) {
    tests.push_back({{"run", ToString(jobs_[test.run].run.id)},
                     {"name", test.name},
                     {"seed", test.seed},
                     {"covers", test.covered_points},
                     {"adds", test.added_points}});
  }
  for (const Job& job : jobs_) {
    if (job.kept_count == 0) continue;
    lists.push_back({{"run", ToString(job.run.id)}, {"name", job.run.name}, {"file", job.file.native()}});
  }
  return {{"passed", ranking_.passed_count},
          {"is_fewest", ranking_.is_proved},
          {"tests", std::move(tests)},
          {"lists", std::move(lists)}};
}

}  // namespace tine
