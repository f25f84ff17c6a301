// Symbolic links between the parts of a test. Each stays a link, except that the bench is lent a copy for one that
// leads to a file which it cannot see.
#pragma once

#include <set>

#include "execute/task/passed_files.h"
#include "execute/task/step_record.h"

namespace tine {

struct LinkToFile {
  std::string target;
  std::string file;  // The path that it led to.
  FileRef contents;
  bool is_old = false;  // The step did not write that file.
};
using LinksToFiles = std::map<std::string, LinkToFile>;  // By path, as are all maps here.

LinksToFiles LinksOf(const StepRecord& step);
// What it wrote, without the copies for links.
std::map<std::string, FileRef> FilesOf(const StepRecord& step);

// Those of its links below the folder that the bench cannot follow, with the inputs whose names are given.
LinksToFiles LentLinksOf(const StepRecord& before, const WorkingFolder& folder, const std::set<std::string>& inputs);

// The path that each link leads to, once all of `names` have applied.
std::map<std::string, std::string> FollowLinks(std::string_view names);

}  // namespace tine
