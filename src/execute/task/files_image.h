#pragma once

#include "execute/command/image_layout.h"
#include "execute/command/image_stack.h"
#include "execute/task/passed_files.h"
#include "execute/task/test_list.h"

namespace tine {

// The image in which a command finds its job's inputs and its own `files`. It is never stored, but read from theirs.
class FilesImage {
 public:
  struct Given {
    const FileSet* files = nullptr;
    const TraitsByName* traits = nullptr;  // May be null.
  };

  // Each set covers those before it, and `passed` covers all. The files are put below `folder`, and keep the order of
  // their times from `time_ns` on. For those that are passed, see abi::PassedName::Kind::kDated.
  //
  // `below` are the images that this one will cover. It follows their links, and leaves their folders' permissions. It
  // is null before kRulesOfWholeTrees, when no link was followed and everything had mode 755.
  static Result<FilesImage> Make(std::span<const Given> sets, const std::string& folder, std::uint64_t time_ns,
                                 const PassedFiles& passed, const ImageStack* below);

  std::uint64_t image_bytes() const { return layout_.image_bytes; }
  Result<> Read(std::uint64_t offset, MutableByteView bytes, BlobSource& source) const;

 private:
  ImageLayout layout_;
  std::vector<OutputFile> files_;  // By ImageNode::contents.
};

}  // namespace tine
