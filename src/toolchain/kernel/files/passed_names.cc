#include "toolchain/kernel/files/passed_names.h"

#include <algorithm>
#include <utility>

#include "abi/passed_names.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/images.h"
#include "toolchain/kernel/files/paths.h"

namespace tine::kernel {
namespace {

using enum abi::PassedName::Kind;

void Send(abi::PassedName::Kind kind, const std::string& path, std::string_view target = "") {
  std::string text;
  abi::PassedName{kind, "/" + path, target}.AppendTo(text);
  SendToNode(MessageKind::kPassedName, text);
}

// Compares the test's files with its images.
struct Comparison {
  // `was` is a folder as the images have it, and `now` the one that has its name, if any. `alias` is what the bench
  // calls it, if that is not `prefix`.
  void SendChanged(Inode& was, Inode* now, const std::string& prefix, std::string alias, bool is_all_new) {
    if (now != nullptr && now->is_unread() && !is_all_new) return;
    if (const std::string* top = now != nullptr ? folders.NameOfTop(*now) : nullptr) {
      alias = !top->empty() && (launch().options & abi::command::kIsAfterBench) != 0 ? start + *top : "";
    }
    for (const auto& [name, old] : was.entries()) {
      const std::string path = prefix + name;
      if (path.size() > kMostPathBytes || (now != nullptr && IsKernelsOwn(*now, name))) continue;
      const InodePointer present = now != nullptr ? now->Find(name) : nullptr;
      const bool stays = present && (present->mode & S_IFMT) == (old->mode & S_IFMT);
      if (!stays) Send(kGone, path);
      if (!stays && !alias.empty()) Send(kGone, alias + name);
      const bool is_new = is_all_new || (stays && present->is_new);
      if (stays && !is_new && !S_ISLNK(old->mode) && !present->contents.has_changed()) {
        if (present->mode != old->mode) SendMode(path, *present);
        if (present->mode != old->mode && !alias.empty()) SendMode(alias + name, *present);
        if (present->modified != old->modified) AddTime(path, *present);
      }
      if (!old->is_folder()) continue;
      SendChanged(*old, stays ? present.get() : nullptr, path + "/", alias.empty() ? "" : Text(alias, name, "/"),
                  is_new);
    }
  }

  void SendMade(Inode& folder, const std::string& prefix, bool is_all_new) {
    if (folder.is_unread() && !is_all_new) return;
    for (const auto& [name, inode] : folder.entries()) {
      const std::string path = prefix + name;
      const bool is_new = is_all_new || inode->is_new;
      if (path.size() > kMostPathBytes || IsKernelsOwn(folder, name)) continue;
      if (is_new && S_ISLNK(inode->mode)) Send(kLink, path, inode->target);
      if (is_new && S_ISREG(inode->mode) && inode->links > 1) Send(kHardLink, path, inode->Path());
      if (is_new && inode->is_folder()) {
        Send(kFolder, path);
        SendMode(path, *inode);
        AddTime(path, *inode);
      }
      if (inode->is_folder()) SendMade(*inode, path + "/", is_new);
    }
  }

  void AddTime(const std::string& path, const Inode& inode) {
    if (TellsOfTree()) times.emplace(inode.modified, path);
  }

  const OutputFolders& folders;
  const std::string& start;
  Times& times;
};

}  // namespace

bool TellsOfTree() { return (launch().options & abi::command::kTellsOfTree) != 0; }

bool IsKernelsOwn(const Inode& folder, const std::string& name) {
  if (!folder.parent) return name == "proc" || name == "sys";
  return folder.parent == RootFolder() && folder.name == "dev" && name != "shm";
}

void SendLinkedFolder(const std::string& path, const std::string& target) {
  if (std::max(path.size(), target.size()) > kMostPathBytes) return;
  Send(kLinkedFolder, path.substr(0, path.size() - 1), "/" + target);
}

void SendMode(const std::string& path, const Inode& inode) {
  if (TellsOfTree()) Send(kMode, path, std::string_view(abi::PassedName::TargetOfMode(inode.mode)));
}

void SendHoles(const std::string& path, const Inode& file) {
  if (!TellsOfTree()) return;
  for (const auto& [begin, end] : file.contents.holes().ends()) Send(kHole, path, Text(begin, " ", end));
}

void SendLinkToFile(const std::string& path, const Inode& link, const Inode& file) {
  Send(kLink, path, link.target);
  Send(kLeadsTo, path, file.Path());
}

// Only the order of new times is sent, so that what is saved of a step does not depend on its clock.
void SendTimes(const Times& files) {
  Nanoseconds last = 0;
  for (const auto& [time, path] : files) {
    const std::string_view order = std::exchange(last, time) == time ? abi::PassedName::kSame : abi::PassedName::kNext;
    Send(kDated, path,
         ImageTimeOfDate(time) <= NewestTimeInImages() ? Text(ImageTimeOfDate(time)) : std::string(order));
  }
}

void SendPassedNames(const OutputFolders& folders, const std::string& start, Times& times) {
  const InodePointer images = Inode::Make(S_IFDIR);
  for (std::uint64_t image = 0; image < launch().image_count; ++image) images->AddImageFolder(image, 0);
  Comparison comparison = {folders, start, times};
  comparison.SendChanged(*images, RootFolder().get(), "", "", /*is_all_new=*/false);
  comparison.SendMade(*RootFolder(), "", /*is_all_new=*/false);
}

}  // namespace tine::kernel
