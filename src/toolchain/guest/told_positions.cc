// A child's appends land after those of earlier joins, so the node must know if it has been told where they are. The C
// library seeks and measures files for its own ends, and so only these functions count.
#include "toolchain/guest/told_positions.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/detached_files.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/wrap.h"

namespace tine::guest {
namespace {

// By path: the depth of the task whose node knows.
constinit Lazy<PrivateMap<PrivateString, std::uint32_t>> noted;
constinit Moment last_sought_to_end{};
constinit bool is_in_gzopen = false;

bool MayBeFalse() { return !task.is_root() || MayLackSizes(); }

void NoteTold(const File& file, off_t position) {
  if (task.is_root() || !file.is_output() || is_in_gzopen) return;
  const PrivateString& path = file.path;
  std::uint32_t& depth = (*noted)[path];
  const auto offset = static_cast<std::uint64_t>(position);
  if (HasDetachedFiles() && offset >= file.Size()) CheckLacksNoText(path, /*is_at_end=*/true);
  if (depth != task.depth && CallNode(Call::kNoteTold, abi::FileAccess{ArrayOf(StoredNameOf(path)), offset}) == 1) {
    depth = task.depth;
  }
}

void NoteTold(int descriptor, off_t position) {
  const OpenFile* open = !MayBeFalse() || descriptor < 0 || position < 0 ? nullptr : FileOf(descriptor);
  if (open == nullptr || is_in_gzopen) return;
  if (MayLackSizes() && std::cmp_greater_equal(position, open->file().Size())) CheckSizeIsKnown(open->file());
  NoteTold(open->file(), position);
}

// A filebuf seeks to the end to go there, and asks again if the program wants to know where that is. One that only
// reads is otherwise at the end because it has read ahead.
void NoteSeek(int descriptor, int whence, off_t position) {
  const OpenFile& open = *FileOf(descriptor);
  const bool went_to_end =
      std::exchange(last_sought_to_end, whence == SEEK_END ? open.opened() : Moment{}) == open.opened();
  const bool tells =
      IsOfStream(descriptor) ? whence == SEEK_CUR && (open.can_write() || went_to_end) : whence != SEEK_SET;
  if (tells) NoteTold(descriptor, position);
}

}  // namespace

InGzopen::InGzopen() { is_in_gzopen = true; }
InGzopen::~InGzopen() { is_in_gzopen = false; }

#define TELLS(lseek, ftell, fgetpos, fstat)                                    \
  WRAP(off_t, lseek, int descriptor, off_t offset, int whence) {               \
    const off_t position = __real_##lseek(descriptor, offset, whence);         \
    if (position >= 0 && MayBeFalse()) NoteSeek(descriptor, whence, position); \
    return position;                                                           \
  }                                                                            \
  FTELL(ftell)                                                                 \
  WRAP(int, fgetpos, std::FILE* file, std::fpos_t* position) {                 \
    const int result = __real_##fgetpos(file, position);                       \
    if (result == 0) NoteTold(file->_fileno, position->__pos);                 \
    return result;                                                             \
  }                                                                            \
  WRAP(int, fstat, int descriptor, struct stat* status) {                      \
    const int result = __real_##fstat(descriptor, status);                     \
    if (result == 0) NoteTold(descriptor, status->st_size);                    \
    return result;                                                             \
  }
#define FTELL(name)                             \
  WRAP(off_t, name, std::FILE* file) {          \
    const off_t position = __real_##name(file); \
    NoteTold(file->_fileno, position);          \
    return position;                            \
  }
FTELL(ftell)
TELLS(lseek, ftello, fgetpos, fstat)
TELLS(lseek64, ftello64, fgetpos64, fstat64)

}  // namespace tine::guest
