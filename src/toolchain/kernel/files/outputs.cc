#include "toolchain/kernel/files/outputs.h"

#include "abi/passed_names.h"
#include "abi/withheld_file.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/linked_folders.h"
#include "toolchain/kernel/files/passed_names.h"
#include "toolchain/kernel/files/paths.h"

namespace tine::kernel {
namespace {

bool IsStep() { return (launch().options & abi::command::kPassesFilesOn) != 0; }

InodePointer OwnFolder() {
  const char* path = reinterpret_cast<const char*>(&launch()) + abi::command::Launch::kStringsOffset;
  const Result<Entry> entry = Resolve(AT_FDCWD, path, LastLink::kFollowed);
  return entry && entry->inode && entry->inode->is_folder() ? entry->inode : nullptr;
}

// A symbolic link stands for the file that it leads to, if that is one that the test wrote, or if `is_any`.
// Otherwise it is null.
InodePointer FileBehind(const Inode& folder, const std::string& link, bool is_any) {
  const InodePointer file = FollowLink(folder, link);
  return file && S_ISREG(file->mode) && (is_any || file->is_new || file->contents.has_changed()) ? file : nullptr;
}

// All that is in a folder which has been renamed has a new name.
bool HasNewPath(const Inode* inode) {
  while (inode != nullptr && !inode->is_new) inode = inode->parent.get();
  return inode != nullptr;
}

struct Sender {
  void SendUnder(Inode& folder, const std::string& prefix, bool is_all_new) {
    if (folder.is_unread() && !is_all_new) return;
    for (const auto& [name, named] : folder.entries()) {
      if (IsKernelsOwn(folder, name) || folders.NameOfTop(*named) != nullptr) continue;
      const bool is_passed_on = IsStep() && (is_all_new || named->is_new);
      const bool is_link = S_ISLNK(named->mode);
      const InodePointer inode = is_link ? FileBehind(folder, name, is_passed_on) : named;
      if (!inode) continue;
      const bool is_new = is_all_new || is_passed_on || inode->is_new;
      if (!inode->is_folder() && (inode->behaviour || !S_ISREG(inode->mode))) continue;
      if (!inode->is_folder() && !is_new && !inode->contents.has_changed()) continue;
      const bool is_old = is_link && !inode->is_new && !inode->contents.has_changed();
      const std::string path = is_old ? Text(abi::kCopiesOfOldFiles.substr(1), "/", prefix, name) : prefix + name;
      if (path.size() > kMostPathBytes) {
        Warn(Text("files whose paths have more than ", kMostPathBytes, " bytes were not delivered"));
      } else if (inode->is_folder()) {
        SendUnder(*inode, Text(prefix, name, "/"), is_new);
      } else if (without_mapped && inode->contents.has_shared_writer()) {
        Warn(Text(prefix, name, " was not delivered, since it was mapped for writing when the test timed out"));
      } else {
        SendFile(prefix + name, path, *named, *inode);
      }
    }
  }

  // `named` is the file, or a link to it.
  void SendFile(const std::string& name, const std::string& output_name, const Inode& named, Inode& file) {
    // It was moved or linked, and its zeros would pass for an output.
    if (file.is_withheld && (launch().options & abi::command::kMayObject) != 0 && !std::exchange(has_objected, true)) {
      SendToNode(MessageKind::kObjection, Text(abi::kIsWithheld, "\n", name, abi::kIsWithheld));
    }
    const abi::command::Output output = {file.contents.OwnOffset(), file.contents.size()};
    SendToNode(MessageKind::kOutput, Text(BytesOf(output), output_name));
    const std::uint64_t given = file.contents.given_end();
    if (given > 0 && (launch().options & abi::command::kMayObject) != 0) {
      SendToNode(MessageKind::kGivenBytes, Text(BytesOf(given)));
    }
    SendMode(name, file);
    if (!IsStep()) return;
    if (S_ISLNK(named.mode)) return SendLinkToFile(name, named, file);
    SendHoles(name, file);
    times.emplace(file.modified, name);
  }

  const OutputFolders& folders;
  const bool without_mapped;
  Times times;
  bool has_objected = false;
};

}  // namespace

void SendOutputs(bool without_mapped) {
  const InodePointer own = OwnFolder();
  const OutputFolders folders(own, /*follows_links=*/TellsOfTree());
  // A step names its outputs from the root.
  const std::string start = IsStep() && own && own->parent ? own->Path().substr(1) + "/" : "";
  Sender sender = {folders, without_mapped};
  if (IsStep()) SendPassedNames(folders, start, sender.times);
  for (const auto& [name, target] : folders.other_names()) SendLinkedFolder(start + name, start + target);
  for (const InodePointer& top : folders.tops()) {
    sender.SendUnder(*top, start + *folders.NameOfTop(*top), HasNewPath(top.get()));
  }
  if (IsStep() && folders.NameOfTop(*RootFolder()) == nullptr) sender.SendUnder(*RootFolder(), "", false);
  SendTimes(sender.times);
}

}  // namespace tine::kernel
