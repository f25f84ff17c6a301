#include "tools/cli/earlier_results.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "tools/cli/list_file.h"
#include "tools/cli/user_file.h"
#include "tools/report/junit.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

bool IsReport(const fs::path& path) {
  constexpr std::size_t kStartBytes = 4096;
  if (std::error_code error; !fs::is_regular_file(path, error)) return false;
  std::string start(kStartBytes, '\0');
  std::ifstream(path, std::ios::binary).read(start.data(), kStartBytes);
  const bool is_result = (start[0] == '{' || start[0] == '[') && start.contains("\"output_hash\": ");
  return is_result || start.starts_with(kJunitStart);
}

// Of NAME=PATH, or of PATH.
fs::path PathIn(std::string_view value) { return value.substr(value.find('=') + 1); }

// A list that comes through a pipe can be read only once.
void AddFilesOfList(const fs::path& path, std::vector<fs::path>& paths) {
  paths.push_back(path);
  if (std::error_code error; !fs::is_regular_file(path, error)) return;
  const Result<ListFile> list = ListFile::Read(path);
  if (!list) return;
  std::set<fs::path> named;
  for (const ListFile::Source& source : list->sources) named.insert(source.path);
  std::set<const void*> seen;  // Tests share their top's.
  const auto add = [&](const ListFile::Section& section) {
    for (const ListFile::NamedPath& file : section.files) named.insert(file.path);
    if (!section.expect || !seen.insert(section.expect.get()).second) return;
    for (const ListFile::NamedPath& file : *section.expect) named.insert(file.path);
  };
  std::ranges::for_each(list->tops, add);
  std::ranges::for_each(list->tests, add);
  paths.insert(paths.end(), named.begin(), named.end());
}

}  // namespace

Result<> DiscardEarlierReports(const Destinations& destinations, const JobFlags& job) {
  std::vector<fs::path> files = {destinations.result_file, destinations.junit_file};
  std::erase_if(files, [](const fs::path& file) {
    std::error_code error;
    return !fs::is_regular_file(file, error);
  });
  if (files.empty()) return {};
  std::vector<fs::path> sources = {job.program};
  std::ranges::transform(job.inputs, std::back_inserter(sources), PathIn);
  std::ranges::transform(job.live, std::back_inserter(sources), PathIn);
  if (job.tests) AddFilesOfList(*job.tests, sources);
  Result<> verdict;
  for (const fs::path& file : files) {
    if (IsAmong(file, sources)) {
      verdict = Fail(ErrorKind::kBadInput, "the job is made from {}, which a report would replace; give the job a copy",
                     file.native());
    } else if (IsReport(file)) {
      TRY(DiscardUserFile(file));
    }
  }
  return verdict;
}

Result<> DiscardReportsOfRefusedCommand(std::span<char* const> words) {
  const std::vector<std::string_view> all(words.begin(), words.end());
  if (all.empty() || (all[0] != "run" && all[0] != "wait" && all[0] != "rerun")) return {};
  // Not by the parser, which takes `--junit` for the seed in `--seed $UNSET --junit FILE`.
  std::vector<fs::path> reports;
  std::vector<fs::path> others;
  for (std::size_t i = 1; i < all.size(); ++i) {
    const std::string_view flag = all[i].substr(0, all[i].find('='));
    const std::string_view value = flag != all[i]       ? all[i].substr(flag.size() + 1)
                                   : i + 1 < all.size() ? all[i + 1]
                                                        : "";
    if (flag == "--junit" || flag == "--result") reports.emplace_back(value);
    if (flag == "--input" || flag == "--live") others.push_back(PathIn(value));
    if (flag == "--tests") AddFilesOfList(value, others);
  }
  for (const fs::path& report : reports) {
    if (IsReport(report) && !IsAmong(report, others)) TRY(DiscardUserFile(report));
  }
  return {};
}

}  // namespace tine
