#include "toolchain/guest/linux/pipes.h"

#include <algorithm>

#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/signals.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/tools.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

struct Contents {
  PrivateString bytes;
  std::size_t taken = 0;
};

constinit Lazy<PrivateMap<PrivateString, Contents>> contents;  // By File::path.
constinit std::uint64_t pipes_made = 0;

bool IsOpen(std::string_view path, bool (OpenFile::*can)() const) {
  const auto is_it = [&](const OpenFile* open) { return (open->*can)() && open->file().path == path; };
  return std::ranges::any_of(FilesOfTools(), is_it) || std::ranges::any_of(OpenFiles(), is_it);
}

}  // namespace

long MakePipe(int* descriptors, int flags) {
  if ((flags & O_DIRECT) != 0) return Decline("pipe2 with O_DIRECT", EINVAL);
  if ((flags & ~(O_CLOEXEC | O_NONBLOCK)) != 0) return -EINVAL;
  if (descriptors == nullptr) return -EFAULT;
  if (OpenFiles().size() + 2 > kMaxDescriptors) return -EMFILE;
  std::erase_if(*contents, [](const auto& pipe) { return !IsOpen(pipe.first, &OpenFile::can_read); });
  const File pipe{FileKind::kPipe, "pipe:" + NumberText(++pipes_made)};
  descriptors[0] = static_cast<int>(AddDescriptor({pipe, O_RDONLY | flags}));
  descriptors[1] = static_cast<int>(AddDescriptor({pipe, O_WRONLY | flags}));
  return 0;
}

std::size_t BytesIn(const File& pipe) {
  const Contents& held = (*contents)[pipe.path];
  return held.bytes.size() - held.taken;
}

bool HasReader(const File& pipe) { return IsOpen(pipe.path, &OpenFile::can_read); }
bool HasWriter(const File& pipe) { return IsOpen(pipe.path, &OpenFile::can_write); }

std::size_t TakeFromPipe(const File& pipe, std::span<char> bytes) {
  Contents& held = (*contents)[pipe.path];
  const std::size_t count = held.bytes.copy(bytes.data(), bytes.size(), held.taken);
  held.taken += count;
  if (held.taken > held.bytes.size() / 2) held.bytes.erase(0, std::exchange(held.taken, 0));
  return count;
}

long AddToPipe(const File& pipe, std::span<const char> bytes) {
  if (!HasReader(pipe)) {
    SendSignal({.si_signo = SIGPIPE, .si_code = SI_USER});
    return -EPIPE;
  }
  (*contents)[pipe.path].bytes.append(bytes.data(), bytes.size());
  return std::ssize(bytes);
}

}  // namespace tine::guest
