#pragma once

#include "execute/command/image_layout.h"
#include "execute/task/passed_files.h"
#include "execute/task/test_list.h"

namespace tine {

// The image in which a command finds its job's inputs and its own `files`. It is never stored, but read from theirs.
class FilesImage {
 public:
  // Each set covers those before it, and `passed` covers all. The files are put below `folder`, and have the time
  // `time_ns`, unless they are passed: see abi::PassedName::Kind::kDated.
  static Result<FilesImage> Make(std::span<const FileSet* const> sets, const std::string& folder, std::uint64_t time_ns,
                                 const PassedFiles& passed);

  std::uint64_t image_bytes() const { return layout_.image_bytes; }
  Result<> Read(std::uint64_t offset, MutableByteView bytes, BlobSource& source) const;

 private:
  ImageLayout layout_;
  std::vector<OutputFile> files_;  // By ImageNode::contents.
};

}  // namespace tine
