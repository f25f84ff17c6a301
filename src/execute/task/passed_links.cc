#include "execute/task/passed_links.h"

#include <filesystem>
#include <ranges>

#include "execute/command/image_stack.h"

namespace tine {
namespace {

using enum abi::PassedName::Kind;
using std::filesystem::path;

}  // namespace

LinksToFiles LinksOf(const StepRecord& step) {
  LinksToFiles links;
  std::string_view target;  // A kLeadsTo follows its kLink.
  ForEachPassedName(step.names, [&](const abi::PassedName& name) {
    if (name.kind == kLink) target = name.target;
    if (name.kind != kLeadsTo) return;
    const std::string link(name.path);
    const bool is_old = !step.files.contains(link);
    const auto copy = step.files.find(is_old ? std::string(abi::kCopiesOfOldFiles) + link : link);
    if (copy != step.files.end()) links[link] = {std::string(target), std::string(name.target), copy->second, is_old};
  });
  return links;
}

std::map<std::string, FileRef> FilesOf(const StepRecord& step) {
  std::map<std::string, FileRef> files = step.files;
  for (const auto& [name, link] : LinksOf(step)) {
    files.erase(link.is_old ? std::string(abi::kCopiesOfOldFiles) + name : name);
  }
  return files;
}

LinksToFiles LentLinksOf(const StepRecord& before, const WorkingFolder& folder, const std::set<std::string>& inputs) {
  const LinksToFiles links = LinksOf(before);
  LinksToFiles lent;
  for (const auto& [at, link] : links) {
    const std::optional<std::string> name = folder.NameOf(at);
    if (!name) continue;
    const std::string next =
        folder.NameOf(link.target).value_or((path(*name).parent_path() / link.target).lexically_normal().string());
    const std::string next_path = folder.PathOf(next);
    if (!inputs.contains(next) && !before.files.contains(next_path) && !links.contains(next_path)) lent[at] = link;
  }
  return lent;
}

std::map<std::string, std::string> FollowLinks(std::string_view names) {
  std::map<std::string, std::string> targets, ends;
  ForEachPassedName(names, [&](const abi::PassedName& name) {
    if (name.kind == kGone || name.kind == kFolder) targets.erase(std::string(name.path));
    if (name.kind == kLink) targets[std::string(name.path)] = name.target;
  });
  const TargetAt target_at = [&](const path& at) { return targets.contains(at) ? targets.at(at) : ""; };
  for (const std::string& link : targets | std::views::keys) ends[link] = FollowPath(link, target_at);
  return ends;
}

}  // namespace tine
