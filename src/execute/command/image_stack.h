// What a command finds at a path, given its images.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "abi/image.h"
#include "base/bytes.h"

namespace tine {

// Gives the target of the link at a real path, or nothing if there is none.
using TargetAt = std::function<std::string(const std::filesystem::path&)>;
// Where an absolute path leads, as on Linux, whether or not anything is there. A loop of links is left unfollowed.
std::filesystem::path FollowPath(const std::filesystem::path& path, const TargetAt& target_at);

class ImageStack {
 public:
  struct Entry {
    std::uint16_t mode = 0;  // As st_mode. Zero if nothing is there.
    std::uint64_t time_ns = 0;
    std::string target;
  };

  // It covers those before it. `image` starts with an index that has been checked, and must outlive this.
  void Add(ByteView image) { images_.push_back(image); }

  // It follows no link.
  Entry At(const std::filesystem::path& real) const;
  // Whether the last image that has that folder gives it a time of its own. One that an image has only on the way to
  // something else has the time of its newest entry there, though so may one that is whole.
  bool HasOwnTime(const std::filesystem::path& folder) const;

 private:
  // With the image that has it.
  std::optional<std::pair<ByteView, abi::ImageEntry>> Find(const std::filesystem::path& real) const;

  std::vector<ByteView> images_;
};

// The path of a file, in an image whose index has been checked, that only its owner may read.
std::optional<std::filesystem::path> FindPrivateFile(ByteView image);
// The path of each entry of such an image. That of its root is empty.
std::vector<std::string> ListPaths(ByteView image);

}  // namespace tine
