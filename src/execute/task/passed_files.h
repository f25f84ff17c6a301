#pragma once

#include <map>
#include <set>
#include <string>

#include "abi/passed_names.h"
#include "execute/task/result.h"

namespace tine {

// How the parts of a test that have run have changed its file system. The names apply first, in order.
struct PassedFiles {
  std::string names;                        // Encoded abi::PassedNames.
  std::map<std::string, OutputFile> files;  // By absolute path.
  std::set<std::string> made_by_bench;      // Those that `before` did not leave.
};

// Calls `visit` for each, and stops at one that is malformed.
void ForEachPassedName(std::string_view names, const auto& visit) {
  while (const std::optional<abi::PassedName> name = abi::PassedName::TakeFrom(names)) visit(*name);
}

// The bench knows the list's folder as /out.
class WorkingFolder {
 public:
  explicit WorkingFolder(const std::string& folder) : prefix_(folder == "/" ? folder : folder + "/") {}

  // Of what is below it: the name that an output would have.
  std::optional<std::string> NameOf(std::string_view path) const;
  std::string PathOf(const std::string& name) const { return prefix_ + name; }

  // Each translates those names that are below it, and leaves out the others.
  std::string ForBench(std::string_view names) const;
  std::string FromBench(std::string_view names) const;

 private:
  std::string prefix_;
};

}  // namespace tine
