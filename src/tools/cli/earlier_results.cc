#include "tools/cli/earlier_results.h"

#include <algorithm>
#include <fstream>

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

}  // namespace tine
