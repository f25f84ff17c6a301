// From a list as it is written to what a job is given.
#pragma once

#include <functional>

#include "tools/cli/list_choice.h"

namespace tine {

// `add_file` is called once for each path that a chosen test needs. Every error is kBadInput.
using AddListedFile = std::function<Result<FileRef>(const std::filesystem::path&)>;
class ListImages;
Result<TestList> CompileList(const ListFile& file, const TestChoice& choice, std::uint64_t run_seed,
                             const FileSet& inputs, const AddListedFile& add_file, ListImages& images);

}  // namespace tine
