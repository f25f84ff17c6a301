// Which files in a folder `--out` wrote. The folder holds that itself: see docs/formats/receipt.md.
#pragma once

#include <filesystem>
#include <functional>

#include "base/fd.h"
#include "base/ids.h"
#include "data/store/file.h"

namespace tine {

inline constexpr std::string_view kReceiptName = ".tine-out";
// Whether a file of that name, in any folder, is a receipt or the draft of one.
bool IsReceiptName(std::string_view name);

// It tells a folder, even one that was renamed, from its copies. Zero if there is none.
std::uint64_t InodeOf(const std::filesystem::path& folder);

struct Receipt {
  struct File {
    std::string name;  // Within the folder.
    FileRef contents;
    bool is_summed = false;  // If it is a coverage file: its test passed, and no later run has taken that test's place.
    bool has_own_mode = false;  // Which a later file of its name must not inherit.
    std::uint64_t time_ns = 0;  // Of a long one, once it is in place. While it has that, it need not be read.
    TINE_FIELDS(name, contents, is_summed)
    TINE_ADDED_FIELDS(has_own_mode, time_ns)
  };

  // What one command wrote, or was about to write. So two may have the same name.
  struct Delivery {
    RunId run{};  // None, for a sum of coverage that was made in the folder.
    Hash job;
    FileRef program;
    std::uint64_t origin = 0;  // See Provenance.
    std::vector<File> files;
    std::uint64_t inode = 0;  // Of the folder that it went to. Zero before 0.8.0.
    TINE_FIELDS(run, job, program, origin, files)
    TINE_ADDED_FIELDS(inode)
  };

  std::vector<Delivery> deliveries;
  TINE_FIELDS(deliveries)
  TINE_ADDED_FIELDS()

  // Empty if the folder has none. It has only the names that lie within the folder.
  static Result<Receipt> Read(const std::filesystem::path& folder);

  void Forget(const std::function<bool(const File&)>& is_gone);
};

// While it lives, no other command changes that folder's receipt, or the files that it names.
class ReceiptLock {
 public:
  // Calls `on_wait` if another command has the lock.
  static Result<ReceiptLock> Take(const std::filesystem::path& folder, const std::function<void()>& on_wait);
  ReceiptLock(ReceiptLock&&) = default;
  // Removes a receipt that names no file.
  ~ReceiptLock();

  // Replaces the receipt in one step. It is on the disk when this returns.
  Result<> Save(const Receipt& receipt);

 private:
  ReceiptLock(std::filesystem::path path, Fd file) : path_(std::move(path)), file_(std::move(file)) {}

  std::filesystem::path path_;
  Fd file_;
};

}  // namespace tine
