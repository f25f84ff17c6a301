#include "toolchain/guest/linux/named_pipes.h"

#include <sys/stat.h>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/host_paths.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/linux/pipes.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

// By the pipe's path: when the first end was opened that has yet to see a writer.
constinit Lazy<PrivateMap<PrivateString, Moment>> awaiting_writer;

}  // namespace

bool IsNamedPipe(const File& file) { return file.kind == FileKind::kStored && S_ISFIFO(ModeAt(file.path).value_or(0)); }

long MakeNamedPipeAt(int folder, const char* path, mode_t mode) {
  if (!S_ISFIFO(mode)) Refuse("mknod of other than a named pipe", "make an ordinary file with open");
  if (IsStartedDirectly())
    Refuse("a named pipe, in a program that was started directly,", "no other process could open it");
  File file = FindName(folder, path);
  if (file.exists()) return -EEXIST;
  if (const long error = CheckNameCanChange(file); error != 0) return error;
  file.kind = FileKind::kStored;
  ResizeFile(StoredNameOf(file.path), 0);
  SetModeOfNew(file, mode);
  const mode_t permissions = file.Mode();
  ChangeAttributesAt(file.path).mode = S_IFIFO | permissions;
  return 0;
}

long OpenNamedPipe(const File& file, int flags) {
  const File pipe = {FileKind::kPipe, "pipe:named:" + NumberText(InodeAt(file.path))};
  const int access = flags & O_ACCMODE;
  if (access != O_RDWR && !(access == O_RDONLY ? HasWriter(pipe) : HasReader(pipe))) {
    if ((flags & O_NONBLOCK) == 0) {
      FailTask("deadlock: opening the named pipe " + file.path +
               " waits for another process to open it; use O_RDWR or O_NONBLOCK, or make the test a command");
    }
    if (access == O_WRONLY) return -ENXIO;
  }
  if (!HasReader(pipe) && !HasWriter(pipe)) BeginPipe(pipe);
  OpenFile end(pipe, flags);
  if (access != O_RDONLY) awaiting_writer->erase(pipe.path);
  if (access == O_RDONLY && !HasWriter(pipe)) awaiting_writer->emplace(pipe.path, end.opened());
  return AddDescriptor(std::move(end));
}

bool AwaitsFirstWriter(const OpenFile& end) {
  if (!awaiting_writer.made()) return false;
  const auto first = awaiting_writer->find(end.file().path);
  return first != awaiting_writer->end() && first->second <= end.opened();
}

}  // namespace tine::guest
