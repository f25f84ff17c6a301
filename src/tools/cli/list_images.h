// The kernel and the images of a list's commands, as files of its job.
#pragma once

#include <map>

#include "base/fd.h"
#include "tools/cli/list_compiler.h"

namespace tine {

// What a job's program is if all its tests are commands.
std::filesystem::path EmptyBenchPath();

// It packs folders into files that have no names, so it must live until those have been stored.
class ListImages {
 public:
  static constexpr std::uint64_t kMostPackedBytes = 8ULL << 30;

  // `left_out` are where the job's results go. Unless the list names them, no image gets those, or TINE_HOME.
  explicit ListImages(std::vector<std::filesystem::path> left_out);

  // Every error is kBadInput.
  Result<CommandPlace> AddPlace(const ListFile& file, const AddListedFile& add_file) const;
  // `path` is an image, or a folder to pack.
  Result<FileRef> Add(const std::filesystem::path& path, const AddListedFile& add_file);

 private:
  bool IsLeftOut(const std::filesystem::path& real) const;
  Result<FileRef> Pack(const std::filesystem::path& folder, const AddListedFile& add_file);

  std::set<std::filesystem::path> left_out_;
  std::map<std::filesystem::path, FileRef> added_;
  std::vector<Fd> packed_;
};

}  // namespace tine
