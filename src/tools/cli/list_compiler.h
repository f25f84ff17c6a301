// From a list as it is written to what a job is given.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "tools/cli/list_file.h"

namespace tine {

// A test is chosen if both allow it.
struct TestChoice {
  std::vector<std::string> globs;               // It must match one, if there are any; and each must match some test.
  std::optional<std::set<std::string>> failed;  // By --failed-in. Each must be in the list, unless no glob matches it.
  std::map<std::string, std::uint32_t> seeds;   // Of the run that is repeated. They replace those that the list gives.
};

// `add_file` is called once for each path that a chosen test needs. Every error is kBadInput.
using AddListedFile = std::function<Result<FileRef>(const std::filesystem::path&)>;
class ListImages;
Result<TestList> CompileList(const ListFile& file, const TestChoice& choice, std::uint64_t run_seed,
                             const FileSet& inputs, const AddListedFile& add_file, ListImages& images);

}  // namespace tine
