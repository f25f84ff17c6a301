#include "toolchain/kernel/files/passed_names.h"

#include <algorithm>
#include <array>
#include <utility>

#include "abi/passed_names.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/images.h"
#include "toolchain/kernel/files/paths.h"

namespace tine::kernel {
namespace {

using enum abi::PassedName::Kind;

constexpr std::size_t kMostPathBytes = 4095;

void Send(abi::PassedName::Kind kind, const std::string& path, std::string_view target = "") {
  std::string text;
  abi::PassedName{kind, "/" + path, target}.AppendTo(text);
  SendToNode(MessageKind::kPassedName, text);
}

bool IsPassedOn(const std::string& path) { return path.size() <= kMostPathBytes && !IsKernelsOwn(path); }

// `was` is a folder as the images have it, and `now` the one that has its name, if any.
void SendGone(Inode& was, Inode* now, const std::string& prefix, bool is_all_new) {
  if (now != nullptr && now->is_unread() && !is_all_new) return;
  for (const auto& [name, old] : was.entries()) {
    if (!IsPassedOn(prefix + name)) continue;
    const InodePointer present = now != nullptr ? now->Find(name) : nullptr;
    const bool stays = present && (present->mode & S_IFMT) == (old->mode & S_IFMT);
    if (!stays) Send(kGone, prefix + name);
    if (!old->is_folder()) continue;
    SendGone(*old, stays ? present.get() : nullptr, Text(prefix, name, "/"), is_all_new || (stays && present->is_new));
  }
}

void SendMade(Inode& folder, const std::string& prefix, bool is_all_new) {
  if (folder.is_unread() && !is_all_new) return;
  for (const auto& [name, inode] : folder.entries()) {
    const std::string path = prefix + name;
    const bool is_new = is_all_new || inode->is_new;
    if (inode->behaviour || !IsPassedOn(path)) continue;
    if (is_new && S_ISLNK(inode->mode)) Send(kLink, path, inode->target);
    if (is_new && S_ISREG(inode->mode) && inode->links > 1) Send(kHardLink, path, inode->Path());
    if (is_new && inode->is_folder()) Send(kFolder, path);
    if (inode->is_folder()) SendMade(*inode, path + "/", is_new);
  }
}

}  // namespace

bool IsKernelsOwn(const std::string& path) {
  constexpr auto kPaths =
      std::to_array<std::string_view>({"dev", "proc", "sys", "etc/group", "etc/hosts", "etc/passwd", "etc/protocols"});
  return std::ranges::count(kPaths, path) > 0;
}

void SendLinkToFile(const std::string& path, const Inode& link, const Inode& file) {
  Send(kLink, path, link.target);
  Send(kLeadsTo, path, file.Path());
}

// Only the order of new times is sent, so that what is saved of a step does not depend on its clock.
void SendTimes(const std::multimap<Nanoseconds, std::string>& files) {
  Nanoseconds last = 0;
  for (const auto& [time, path] : files) {
    const std::string_view order = std::exchange(last, time) == time ? abi::PassedName::kSame : abi::PassedName::kNext;
    Send(kDated, path, ImageTimeOfDate(time) <= NewestTimeInImages() ? Text(ImageTimeOfDate(time)) : std::string(order));
  }
}

void SendPassedNames() {
  const InodePointer images = Inode::Make(S_IFDIR);
  for (std::uint64_t image = 0; image < launch().image_count; ++image) images->AddImageFolder(image, 0);
  SendGone(*images, RootFolder().get(), "", /*is_all_new=*/false);
  SendMade(*RootFolder(), "", /*is_all_new=*/false);
}

}  // namespace tine::kernel
