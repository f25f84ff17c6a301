#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

namespace tine {

// An output has one name, though links to its folders may give it any number. This finds those of the others that a
// list's globs ask for, so that `logs = ["latest/run.log"]` is searched and delivered where `latest` is a link.
class LinkedFolders {
 public:
  // The folder that each link leads to. All are named from the test's folder, and end in a slash unless they are empty.
  using Targets = std::map<std::string, std::string>;

  LinkedFolders(const Targets& targets, std::span<const std::string> globs);

  std::vector<std::string> OtherNamesOf(const std::string& output) const;

 private:
  struct Way {
    std::string name;
    std::string glob;
  };

  // `name` is a way to `folder` that `glob` might take.
  void AddWaysFrom(const std::string& name, const std::string& folder, const Targets& targets, const std::string& glob);

  std::multimap<std::string, Way, std::less<>> ways_;  // By the folder that each leads to.
};

}  // namespace tine
