#include "execute/command/linked_folders.h"

#include <algorithm>

#include "base/glob.h"

namespace tine {
namespace {

// Folders that link to each other can be reached in more ways than could be listed.
constexpr std::size_t kMostWays = 100'000;

// Whether the glob has as many parts as the folder's name, and starts with ones that match them.
bool GoesThrough(std::string_view glob, std::string_view folder) {
  std::size_t start = 0;
  for (auto parts = std::ranges::count(folder, '/'); parts > 0; --parts) {
    if (start > glob.size()) return false;
    start = std::min(glob.find('/', start), glob.size()) + 1;
  }
  return MatchesGlob(glob.substr(0, start - 1), folder.substr(0, folder.size() - 1));
}

}  // namespace

LinkedFolders::LinkedFolders(const Targets& targets, std::span<const std::string> globs) {
  for (const std::string& glob : globs) AddWaysFrom("", "", targets, glob);
}

void LinkedFolders::AddWaysFrom(const std::string& name, const std::string& folder, const Targets& targets,
                                const std::string& glob) {
  for (auto link = targets.upper_bound(folder); link != targets.end() && link->first.starts_with(folder); ++link) {
    const std::string longer = name + link->first.substr(folder.size());
    if (ways_.size() >= kMostWays) return;
    if (!GoesThrough(glob, longer)) continue;
    ways_.emplace(link->second, Way{longer, glob});
    AddWaysFrom(longer, link->second, targets, glob);
  }
}

std::vector<std::string> LinkedFolders::OtherNamesOf(const std::string& output) const {
  std::vector<std::string> names;
  for (std::size_t start = 0; !ways_.empty(); ++start) {
    const auto [first, last] = ways_.equal_range(std::string_view(output).substr(0, start));
    for (auto way = first; way != last; ++way) {
      std::string name = way->second.name + output.substr(start);
      if (MatchesGlob(way->second.glob, name)) names.push_back(std::move(name));
    }
    if ((start = output.find('/', start)) == std::string::npos) break;
  }
  return names;
}

}  // namespace tine
