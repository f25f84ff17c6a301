// Built with -fno-access-control: it reads the insides of libstdc++'s streams.
#include "toolchain/guest/stream_buffers.h"

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <utility>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

constexpr int kUserBuffer = 1;  // glibc's _IO_USER_BUF.

// Moves those of `positions` that lie in the buffer at `from`, and the bytes before the last of them.
void Relocate(char* from, std::size_t size_bytes, char* to, std::initializer_list<char**> positions) {
  std::size_t used_bytes = 0;
  for (char** position : positions) {
    const std::size_t offset = AddressOf(*position) - AddressOf(from);
    if (offset > size_bytes) continue;
    used_bytes = std::max(used_bytes, offset);
    *position = to + offset;
  }
  std::copy_n(from, used_bytes, to);
}

}  // namespace

void GiveOwnBuffer(std::FILE& file) {
  char* const lent = file._IO_buf_base;
  if ((file._flags & kUserBuffer) == 0 || lent == nullptr || lent == file._shortbuf) return;
  if (LibraryData().Contains(AddressOf(lent))) return;
  const UncappedHeap uncapped;
  const std::size_t size_bytes = file._IO_buf_end - lent;
  char* const own = static_cast<char*>(std::malloc(size_bytes));
  if (own == nullptr) FailTask("there is no memory for a copy of the buffer that was given to setvbuf");
  Relocate(lent, size_bytes, own,
           {&file._IO_read_ptr, &file._IO_read_end, &file._IO_read_base, &file._IO_write_base, &file._IO_write_ptr,
            &file._IO_write_end, &file._IO_buf_base, &file._IO_buf_end, &file._IO_save_base, &file._IO_backup_base,
            &file._IO_save_end});
  file._flags &= ~kUserBuffer;
}

void GiveOwnBuffer(std::filebuf& buffer) {
  if (buffer._M_buf == nullptr || buffer._M_buf_allocated) return;
  if (buffer._M_file._M_cfile == nullptr) return;  // It lets go when it is opened, which proves that it is a stream.
  char* const lent = buffer._M_buf;
  const UncappedHeap uncapped;
  const std::size_t size_bytes = buffer._M_buf_size * sizeof(wchar_t);  // It may be a wide one.
  buffer._M_buf = new char[size_bytes];
  buffer._M_buf_allocated = true;
  Relocate(lent, size_bytes, buffer._M_buf, {&buffer._M_out_beg, &buffer._M_out_cur, &buffer._M_out_end});
  if (buffer._M_pback_init) {
    Relocate(lent, size_bytes, buffer._M_buf, {&buffer._M_pback_cur_save, &buffer._M_pback_end_save});
  } else {
    Relocate(lent, size_bytes, buffer._M_buf, {&buffer._M_in_beg, &buffer._M_in_cur, &buffer._M_in_end});
  }
}

}  // namespace tine::guest
