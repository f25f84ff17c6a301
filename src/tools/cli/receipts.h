// Which files in the user's folders `--out` wrote. docs/formats/home.md describes how that is kept.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/ids.h"
#include "data/store/file.h"

namespace tine {

// It changes when an ordinary file is written or replaced.
struct FileStamp {
  std::uint64_t inode = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t modified_ns = 0;
  TINE_FIELDS(inode, size_bytes, modified_ns)
  bool operator==(const FileStamp&) const = default;

  // Nothing if there is no such file, or if it is a link or not ordinary.
  static Result<std::optional<FileStamp>> Of(const std::filesystem::path& path);
};

// What one command wrote into one folder.
struct Receipt {
  struct File {
    std::string name;  // Within the folder.
    FileRef contents;  // To tell whether it is a later run's input. Empty if another input was just like it.
    FileStamp stamp;
    TINE_FIELDS(name, contents, stamp)
  };

  RunId run{};
  Hash job;
  std::vector<File> files;
  FileRef program;
  Hash origin;  // See Destinations.
  TINE_FIELDS(run, job, files)
  TINE_ADDED_FIELDS(program, origin)
};

// With only the files that are still as they were written. A receipt that has none left, or is damaged, is dropped.
Result<std::vector<Receipt>> ReadReceipts(const std::filesystem::path& folder);

// Any number of commands may add at once. It also drops the receipts of folders that have gone.
Result<> AddReceipt(const std::filesystem::path& folder, const Receipt& receipt);

}  // namespace tine
