#include "tools/cli/earlier_results.h"

#include <algorithm>
#include <fstream>

#include "base/quoted.h"
#include "execute/task/coverage_sum.h"
#include "execute/task/test_list.h"
#include "tools/cli/output_files.h"
#include "tools/cli/user_file.h"
#include "tools/report/junit.h"
#include "tools/report/outcome_text.h"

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

// A pattern in `logs` does not count: it may also match files of the user's that no run would overwrite.
bool IsLogOrCoverage(const std::string& name, const TestSetup& setup) {
  return name == kStdoutLog || name == kStderrLog || name == kCoverageSumName ||
         std::ranges::count(setup.logs, name) > 0;
}

// By their names within it. It follows no link below `folder`.
Result<std::vector<std::string>> FilesIn(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    if (!entry->is_directory(error)) names.push_back(entry->path().lexically_relative(folder));
  }
  if (!error || error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory) return names;
  errno = error.value();
  return FailWithErrno("cannot look for an earlier run's files in " + folder.native());
}

}  // namespace

Result<> DiscardReportsOfRefusedCommand(std::span<char* const> words) {
  const std::vector<std::string_view> all(words.begin(), words.end());
  if (all.empty() || (all[0] != "run" && all[0] != "wait")) return {};
  // Not by the parser, which takes `--junit` for the seed in `--seed $UNSET --junit FILE`.
  for (std::size_t i = 1; i < all.size(); ++i) {
    const std::string_view flag = all[i].substr(0, all[i].find('='));
    if ((flag != "--junit" && flag != "--result") || (flag == all[i] && i + 1 == all.size())) continue;
    const fs::path path = flag == all[i] ? all[i + 1] : all[i].substr(flag.size() + 1);
    if (IsReport(path)) TRY(DiscardUserFile(path));
  }
  return {};
}

Result<> DiscardEarlierTestFiles(const Manifest& manifest, const Destinations& destinations, BlobSource& blobs,
                                 Console& console) {
  const fs::path& folder = destinations.out_folder;
  if (std::error_code error; !manifest.spec.job.tests || fs::is_empty(folder, error)) return {};
  const auto is_lacking = [&](const std::string& name) {
    return IsChosen(name, destinations.only) && !manifest.record.files.contains(name);
  };
  if (is_lacking(kCoverageSumName)) TRY(DiscardUserFile(folder / kCoverageSumName));
  const TestList list = TRY(ReadTestList(manifest.spec.job, blobs));
  std::vector<fs::path> others;
  for (const ListedTest& test : list.tests) {
    for (const std::string& file : TRY(FilesIn(folder / test.name))) {
      const std::string name = fmt::format("{}/{}", test.name, file);
      if (!is_lacking(name)) continue;
      if (IsLogOrCoverage(file, list.setups[test.setup])) {
        TRY(DiscardUserFile(folder / name));
      } else {
        others.push_back(folder / name);
      }
    }
  }
  if (others.empty()) return {};
  console.Say(fmt::format("tine: warning: the tests' folders also have {} that this run did not make, such as {}",
                          Counted(others.size(), "file"), Quoted(std::ranges::min(others).native())));
  return {};
}

}  // namespace tine
