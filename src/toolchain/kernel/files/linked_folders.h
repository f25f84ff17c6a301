// Where the test's outputs are: in its own folder, and in each folder elsewhere that a link there leads to.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "toolchain/kernel/files/inode.h"

namespace tine::kernel {

// Each name here is from the test's folder, and ends in a slash unless it is empty.
class OutputFolders {
 public:
  // `own` is the test's folder, or null if that has gone.
  OutputFolders(const InodePointer& own, bool follows_links);

  // The test's own comes first. Where one lies within another, the inner one names its files.
  const std::vector<InodePointer>& tops() const { return tops_; }
  // Null unless it is one of those.
  const std::string* NameOfTop(const Inode& folder) const;
  // The other names that lead to a folder, each with the name that its files have.
  const std::map<std::string, std::string>& other_names() const { return other_names_; }

 private:
  void AddLinksIn(Inode& folder, const std::string& name, bool is_own);
  void AddLink(const std::string& name, const InodePointer& folder);

  std::vector<InodePointer> tops_;
  std::map<std::uint64_t, std::string> names_;  // By the number of each top's inode.
  std::map<std::string, std::string> other_names_;
};

// What it leads to. Null if that is nothing.
InodePointer FollowLink(const Inode& folder, const std::string& name);

}  // namespace tine::kernel
