#include "tools/cli/list_includes.h"

#include "execute/task/plusargs.h"

namespace tine {

ListFile::Section DefaultsFrom(const ListFile::Section& top) {
  ListFile::Section defaults = top;
  defaults.setup.arguments.clear();
  defaults.setup.environment.clear();
  defaults.files.clear();
  defaults.key_lines.clear();
  return defaults;
}

void AddLowerTop(const ListFile::Section& lower, ListFile::Section& top) {
  top.setup.arguments = JoinArguments({}, lower.setup.arguments, top.setup.arguments);
  top.setup.environment.insert(lower.setup.environment.begin(), lower.setup.environment.end());
  top.key_lines.insert(lower.key_lines.begin(), lower.key_lines.end());
  std::vector<ListFile::NamedPath> files = lower.files;
  std::erase_if(files, [&](const ListFile::NamedPath& file) {
    return std::ranges::count(top.files, file.name, &ListFile::NamedPath::name) > 0;
  });
  top.files.insert(top.files.begin(), files.begin(), files.end());
}

}  // namespace tine
