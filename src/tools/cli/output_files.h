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
  TaskId origin;                      // Empty if the run has saved it.
  std::uint64_t unstored_bytes = 0;   // At its start, where it has zeros. See abi::user_folder::kUnstoredSuffix.
  std::optional<std::uint16_t> mode;  // See execute/task/output_modes.h.

  // Within the folder that it is written to. Of a file that was only appended to, the rest goes under .tine-appended.
  std::filesystem::path SavedName() const;
  Result<FileRef> SavedContents(BlobSource& blobs) const;
};

// Sets the `unstored_bytes` and the `mode` of each of `outputs`, and takes out the files that only tell of those.
void TakeNotes(std::vector<Output>& outputs);

// Those of the record's files whose name, or one of whose folders, matches `glob`; all, if that is empty.
// They point into the record.
std::vector<Output> ChooseOutputs(const RunRecord& record, const std::string& glob);
bool IsChosen(const std::string& name, const std::string& glob);

// Gives one more source of the same blobs, for another thread.
using OpenSource = std::function<Result<std::shared_ptr<BlobSource>>()>;

// They are on the disk when it returns. One that cannot be written here does not keep back the others. A name that is
// too long for Linux is shortened, and a symbolic link below `folder` that is in an output's way is removed, so that
// nothing is written elsewhere. `console` is told of each.
Result<> WriteOutputs(const std::filesystem::path& folder, std::span<const Output> outputs, BlobSource& blobs,
                      Console& console, const OpenSource& open_another = {}, Mirrors* mirrors = nullptr);

}  // namespace tine
