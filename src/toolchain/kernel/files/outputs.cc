#include "toolchain/kernel/files/outputs.h"

#include "abi/passed_names.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/passed_names.h"
#include "toolchain/kernel/files/paths.h"

namespace tine::kernel {
namespace {

constexpr std::size_t kMostNameBytes = 4095;

bool IsStep() { return (launch().options & abi::command::kPassesFilesOn) != 0; }

const char* TopFolder() {
  return IsStep() ? "/" : reinterpret_cast<const char*>(&launch()) + abi::command::Launch::kStringsOffset;
}

// A symbolic link stands for the file that it leads to, if that is one that the test wrote, or if `is_any`.
// Otherwise it is null.
InodePointer FileBehind(const std::string& link, bool is_any) {
  const Result<Entry> entry = Resolve(AT_FDCWD, Text(TopFolder(), "/", link), LastLink::kFollowed);
  return entry && entry->inode && S_ISREG(entry->inode->mode) &&
                 (is_any || entry->inode->is_new || entry->inode->contents.has_changed())
             ? entry->inode
             : nullptr;
}

// All that is in a folder which has been renamed has a new name.
void SendUnder(Inode& folder, const std::string& prefix, bool is_all_new, bool without_mapped,
               std::multimap<Nanoseconds, std::string>& times) {
  if (folder.is_unread() && !is_all_new) return;
  for (const auto& [name, named] : folder.entries()) {
    if (IsStep() && IsKernelsOwn(prefix + name)) continue;
    const bool is_passed_on = IsStep() && (is_all_new || named->is_new);
    const InodePointer inode = S_ISLNK(named->mode) ? FileBehind(prefix + name, is_passed_on) : named;
    if (!inode) continue;
    const bool is_new = is_all_new || is_passed_on || inode->is_new;
    if (inode->behaviour ||
        !(inode->is_folder() || (S_ISREG(inode->mode) && (is_new || inode->contents.has_changed()))))
      continue;
    const bool is_link = S_ISLNK(named->mode);
    const bool is_old = is_link && !inode->is_new && !inode->contents.has_changed();
    const std::string path = is_old ? Text(abi::kCopiesOfOldFiles.substr(1), "/", prefix, name) : prefix + name;
    if (path.size() > kMostNameBytes) {
      Warn(Text("files whose paths have more than ", kMostNameBytes, " bytes were not delivered"));
    } else if (inode->is_folder()) {
      SendUnder(*inode, Text(prefix, name, "/"), is_new, without_mapped, times);
    } else if (without_mapped && inode->contents.has_shared_writer()) {
      Warn(Text(prefix, name, " was not delivered, since it was mapped for writing when the test timed out"));
    } else {
      const abi::command::Output output = {inode->contents.OwnOffset(), inode->contents.size()};
      SendToNode(MessageKind::kOutput, Text(BytesOf(output), path));
      if (!IsStep()) continue;
      is_link ? SendLinkToFile(prefix + name, *named, *inode) : void(times.emplace(inode->modified, path));
    }
  }
}

}  // namespace

void SendOutputs(bool without_mapped) {
  if (IsStep()) SendPassedNames();
  const Result<Entry> entry = Resolve(AT_FDCWD, TopFolder(), LastLink::kFollowed);
  std::multimap<Nanoseconds, std::string> times;
  if (entry && entry->inode && entry->inode->is_folder())
    SendUnder(*entry->inode, "", entry->inode->is_new, without_mapped, times);
  SendTimes(times);
}

}  // namespace tine::kernel
