// The kernel and the images of a list's commands, as files of its job.
#pragma once

#include <map>

#include "base/fd.h"
#include "tools/cli/list_compiler.h"

namespace tine {

class HostTree;

// What a job's program is if all its tests are commands.
std::filesystem::path EmptyBenchPath();

// Nothing, unless it is a regular file.
std::optional<FileTraits> TraitsOf(const std::filesystem::path& file);

// It packs folders into files that have no names, so it must live until those have been stored.
class ListImages {
 public:
  static constexpr std::uint64_t kMostPackedBytes = 8ULL << 30;

  // `destinations` are where the job's results go. See OwnFiles. `base` is the real path of the list's folder.
  ListImages(std::vector<std::filesystem::path> destinations, std::filesystem::path base)
      : destinations_(std::move(destinations)), base_(std::move(base)) {}

  // Every error is kBadInput.
  Result<CommandPlace> AddPlace(const ListFile& file, const AddListedFile& add_file) const;
  // The images of one command: those that it names, each an image or a folder to pack, and then the list's folder. If
  // links in those folders lead to what none of them has, an image of that comes first.
  Result<std::vector<FileRef>> Add(const ListFile& file, std::span<const ListFile::NamedPath> named,
                                   const AddListedFile& add_file);

  // One, in any of the images, that only its owner may read.
  const std::optional<std::filesystem::path>& private_file() const { return private_file_; }
  // What was packed because `image` or a link names it, by real paths.
  const std::vector<std::filesystem::path>& named() const { return named_; }
  // One whose folder was packed for its sake.
  const std::optional<std::filesystem::path>& link_to_folder() const { return link_to_folder_; }

 private:
  struct Image {
    FileRef file;
    Bytes index;
    std::filesystem::path folder;  // The real path of what was packed, unless it is an image of the user's.
    std::vector<std::filesystem::path> links;
  };

  Result<const Image*> AddOne(const std::filesystem::path& path, bool is_lists, const AddListedFile& add_file);
  Result<Image> Pack(const std::filesystem::path& folder, bool is_lists, const AddListedFile& add_file);
  Result<std::optional<FileRef>> PackLinked(std::span<const Image* const> images, const AddListedFile& add_file);
  Result<Image> Write(HostTree& tree, const std::filesystem::path& shown, const AddListedFile& add_file);

  const std::vector<std::filesystem::path> destinations_;
  const std::filesystem::path base_;
  std::map<std::filesystem::path, Image> added_;
  std::map<std::vector<const Image*>, std::optional<FileRef>> linked_;
  std::vector<Fd> packed_;
  std::vector<std::filesystem::path> named_;
  std::optional<std::filesystem::path> link_to_folder_;
  std::optional<std::filesystem::path> private_file_;
};

}  // namespace tine
