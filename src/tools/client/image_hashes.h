// The hashes of the images that this user has lately submitted, so that gigabytes are not read again for each job. They
// are a cache, in TINE_HOME: see docs/formats/home.md.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/fd.h"
#include "base/hash.h"

namespace tine {

// Those of one file. Only images are remembered: `tine image` writes each once, but another file may be changed through
// a mapping, which need not move its times.
class ImageHashes {
 public:
  // Nothing, unless it is an image that has a name and is worth remembering. `file` must outlive the result.
  static std::optional<ImageHashes> Of(const std::filesystem::path& path, const Fd& file);

  // Of its whole chunks, if it has the inode, size and times that it had then.
  std::optional<std::vector<Hash>> Recall() const;

  // These go around the reading. The first waits until a further change would have another time than the last.
  void BeforeReading() const;
  void Remember(const std::vector<Hash>& whole_chunks) const;

 private:
  ImageHashes(const Fd& file, std::filesystem::path note) : file_(file), note_(std::move(note)) {}

  const Fd& file_;
  std::filesystem::path note_;
  Hash identity_;
  bool has_coarse_times_ = false;
};

}  // namespace tine
