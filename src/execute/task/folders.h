// The folders that a sorted table of files' names implies.
#pragma once

#include <map>
#include <set>
#include <string>

#include "abi/calls.h"

namespace tine {

template <class File>
abi::LookUp::Found LookUpIn(const std::map<std::string, File>& files, const std::string& name) {
  if (files.contains(name)) return abi::LookUp::kFile;
  for (std::size_t end = name.find('/'); end != std::string::npos; end = name.find('/', end + 1)) {
    if (files.contains(name.substr(0, end))) return abi::LookUp::kBelowFile;
  }
  const auto inside = files.lower_bound(name + "/");
  return inside != files.end() && inside->first.starts_with(name + "/") ? abi::LookUp::kFolder : abi::LookUp::kNothing;
}

// Adds the names directly in `folder`, which is empty for the top. A folder's ends in a slash.
template <class File>
void ListIn(const std::map<std::string, File>& files, const std::string& folder, std::set<std::string>& names) {
  const std::string prefix = folder.empty() ? "" : folder + "/";
  for (auto file = files.lower_bound(prefix); file != files.end() && file->first.starts_with(prefix);) {
    const std::size_t slash = file->first.find('/', prefix.size());
    if (slash == std::string::npos) {
      names.insert((file++)->first.substr(prefix.size()));
      continue;
    }
    if (slash != 0) names.insert(file->first.substr(prefix.size(), slash + 1 - prefix.size()));  // Not a scratch file.
    file = files.lower_bound(file->first.substr(0, slash) + static_cast<char>('/' + 1));
  }
}

}  // namespace tine
