#include "toolchain/kernel/files/devices.h"

#include <algorithm>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/files/terminal.h"
#include "toolchain/kernel/process/chance.h"

namespace tine::kernel {
namespace {

class MemoryDevice : public File {
 public:
  enum Minor { kNull = 3, kZero = 5, kFull = 7, kRandom = 8, kUrandom = 9 };
  using File::File;

  CallResult Read(Buffers& to, Offset /*offset*/) override {
    const std::uint64_t count = minor() == kNull ? 0 : TRY(to.Limit(to.wanted()));
    for (std::uint64_t done = 0; done < count;) {
      const std::span<char> piece = to.NextPiece(count - done);
      if (minor() >= kRandom) NoteChance();
      minor() >= kRandom ? entropy.Fill(piece) : std::fill(piece.begin(), piece.end(), 0);
      done += piece.size();
    }
    return count;
  }
  CallResult Write(Buffers& from, Offset /*offset*/) override {
    return minor() == kFull ? Error(ENOSPC) : CallResult(from.wanted());
  }
  bool can_seek() const override { return true; }
  bool can_wait() const override { return false; }
  Result<InodePointer> InodeToMap() const override { return minor() == kZero ? Result<InodePointer>() : Error(ENODEV); }

 private:
  int minor() const { return inode()->device & 0xff; }
};

class Stream : public File {
 public:
  Stream(InodePointer inode, int flags, MessageKind kind) : File(std::move(inode), flags), kind_(kind) {}

  CallResult Read(Buffers& /*to*/, Offset /*offset*/) override { return 0; }
  CallResult Write(Buffers& from, Offset /*offset*/) override {
    const std::uint64_t count = TRY(from.Limit(abi::command::Message::kMostPayloadBytes));
    if (count > 0) SendToNode(kind_, from.Take(count));
    return count;
  }
  std::uint32_t Events() const override { return POLLOUT; }

 private:
  const MessageKind kind_;
};

Result<FilePointer> OpenMemoryDevice(const InodePointer& inode, int flags) {
  return std::make_shared<MemoryDevice>(inode, flags);
}

}  // namespace

InodePointer AddFolder(Inode& parent, const std::string& name, Behaviour behaviour) {
  InodePointer folder = Inode::Make(S_IFDIR | 0555, std::move(behaviour));
  parent.Add(name, folder);
  return folder;
}

void AddLink(Inode& folder, const std::string& name, std::string_view target) {
  const InodePointer link = Inode::Make(S_IFLNK | 0777);
  link->target = target;
  folder.Add(name, link);
}

void AddDevices() {
  // An image may have files under /dev/shm.
  const InodePointer old = RootFolder()->Find("dev");
  if (!old || !old->is_folder()) AddFolder(*RootFolder(), "dev");
  Inode& folder = *RootFolder()->Find("dev");
  using enum MemoryDevice::Minor;
  for (const auto& [name, minor] :
       {std::pair("null", kNull), {"zero", kZero}, {"full", kFull}, {"random", kRandom}, {"urandom", kUrandom}}) {
    const InodePointer device = Inode::Make(S_IFCHR | 0666, {.open = OpenMemoryDevice});
    device->device = 1 << 8 | minor;
    folder.Add(name, device);
  }
  AddLink(folder, "fd", "/proc/self/fd");
  AddLink(folder, "stdin", "/proc/self/fd/0");
  AddLink(folder, "stdout", "/proc/self/fd/1");
  AddLink(folder, "stderr", "/proc/self/fd/2");
  AddTerminalDevices(folder);
}

void OpenStandardStreams() {
  std::ignore = Install(*OpenMemoryDevice(*FindInode(AT_FDCWD, "/dev/null", 0), O_RDONLY), 0);
  for (const MessageKind kind : {MessageKind::kStdout, MessageKind::kStderr}) {
    const auto open = [kind](const InodePointer& inode, int flags) -> Result<FilePointer> {
      return std::make_shared<Stream>(inode, flags, kind);
    };
    const InodePointer inode = Inode::Make(S_IFIFO | 0600, {.open = open});
    inode->name = Text("pipe:[", inode->number, "]");
    std::ignore = Install(*open(inode, O_WRONLY), 0);
  }
}

}  // namespace tine::kernel
