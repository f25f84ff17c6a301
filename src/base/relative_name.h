#pragma once

#include <map>
#include <string>
#include <string_view>

namespace tine {

// True if `name`, put after a folder's path, stays inside that folder.
inline bool IsPlainRelativeName(std::string_view name) {
  const std::string parts = "/" + std::string(name) + "/";
  return !parts.contains('\0') && !parts.contains("//") && !parts.contains("/./") && !parts.contains("/../");
}

// A file that cannot exist beside `name`: it has that name, or one of the two is the other's folder.
template <class File>
const File* RivalIn(const std::map<std::string, File>& files, const std::string& name) {
  const std::string folder = name + "/";
  for (std::size_t end = folder.find('/'); end != folder.npos; end = folder.find('/', end + 1)) {
    if (const auto found = files.find(name.substr(0, end)); found != files.end()) return &found->second;
  }
  const auto inside = files.lower_bound(folder);
  return inside != files.end() && inside->first.starts_with(folder) ? &inside->second : nullptr;
}

}  // namespace tine
