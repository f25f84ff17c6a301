// Writing a run's or a task's /out files into a folder of the user's.
#pragma once

#include <filesystem>

#include "data/store/mirrors.h"
#include "runs/run/record.h"
#include "tools/cli/console.h"

namespace tine {

struct Output {
  std::string_view name;
  FileRef contents;
  TaskId origin;  // Empty if the run has saved it.
};

// Those of the record's files whose name, or one of whose folders, matches `glob`; all, if that is empty.
// They point into the record.
std::vector<Output> ChooseOutputs(const RunRecord& record, const std::string& glob);
bool IsChosen(const std::string& name, const std::string& glob);

// A part that no Linux file system would take keeps both its ends, around a hash of the whole.
std::filesystem::path WithShortParts(const std::filesystem::path& name);

// Gives one more source of the same blobs, for another thread.
using OpenSource = std::function<Result<std::shared_ptr<BlobSource>>()>;

// They are on the disk when it returns. One that cannot be written here does not keep back the others. A name that is
// too long for Linux is shortened, and `console` is told.
Result<> WriteOutputs(const std::filesystem::path& folder, std::span<const Output> outputs, BlobSource& blobs,
                      Console& console, const OpenSource& open_another = {}, Mirrors* mirrors = nullptr);

}  // namespace tine
