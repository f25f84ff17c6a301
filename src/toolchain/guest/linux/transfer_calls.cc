// The system calls that move bytes to or from an open file.
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/ticks.h"

namespace tine::guest {
namespace {

constexpr std::uint64_t kMostBytesAtOnce = 0x7FFF'F000;  // As on Linux.

// At `*offset`, which it moves on; or if that is null, at the file's own position.
template <bool kWrites>
long Transfer(int descriptor, std::span<char> bytes, off_t* offset) {
  OpenFile* open = FileOf(descriptor);
  if (open == nullptr) return -EBADF;
  if (offset == nullptr) {
    if (!kWrites) NoteReadInPlaceOfParents(descriptor);
    return kWrites ? open->Write(bytes) : open->Read(bytes);
  }
  if (*offset < 0) return -EINVAL;
  if (open->file().is_pipe()) return -ESPIPE;
  const long result = kWrites ? open->WriteAt(*offset, bytes) : open->ReadAt(*offset, bytes);
  *offset += std::max(result, 0L);
  return result;
}

constexpr auto kRead = Transfer<false>, kWrite = Transfer<true>;

template <auto kTransfer>
long One(int descriptor, char* bytes, long size_bytes, off_t* offset) {
  if (size_bytes < 0) return -EINVAL;
  if (bytes == nullptr && size_bytes != 0) return -EFAULT;
  return kTransfer(descriptor, {bytes, static_cast<std::size_t>(size_bytes)}, offset);
}

// So that max_ticks lets all be written, or none. A stream would not learn of a part, and would write it again.
void RequireWorkOf(std::span<const iovec> pieces) {
  std::uint64_t work = 0;
  for (const iovec& piece : pieces) work += piece.iov_len <= abi::kMemoryLimit ? WorkOfBytes(piece.iov_len) : 0;
  RequireWork(work);
}

template <auto kTransfer>
long Pieces(int descriptor, const iovec* pieces, int count, off_t* offset) {
  if (count < 0 || count > IOV_MAX) return -EINVAL;
  long total = kTransfer(descriptor, {}, offset);
  if (kTransfer == kWrite && total == 0) RequireWorkOf({pieces, static_cast<std::size_t>(count)});
  for (const iovec& piece : std::span(pieces, total < 0 ? 0 : count)) {
    const long result =
        One<kTransfer>(descriptor, static_cast<char*>(piece.iov_base), static_cast<long>(piece.iov_len), offset);
    if (result < 0) return total > 0 ? total : result;
    total += result;
    if (std::cmp_less(result, piece.iov_len)) break;
  }
  return total;
}

long Copy(int from, off_t* from_offset, int to, off_t* to_offset, std::uint64_t size_bytes) {
  for (const long error : {kRead(from, {}, from_offset), kWrite(to, {}, to_offset)}) {
    if (error < 0) return error == -EISDIR ? -EINVAL : error;
  }
  if (FileOf(from)->file().is_pipe()) return -EINVAL;
  PrivateVector<char> buffer(abi::kBlockBytes);
  const std::uint64_t wanted = std::min(size_bytes, kMostBytesAtOnce);
  std::uint64_t total = 0;
  while (total < wanted) {
    const long count = kRead(from, std::span(buffer).first(std::min(buffer.size(), wanted - total)), from_offset);
    if (count <= 0) break;
    const long written = kWrite(to, std::span(buffer).first(count), to_offset);
    if (written < 0) return written;
    total += written;
  }
  return static_cast<long>(total);
}

long SendFile(int to, int from, off_t* offset, std::size_t size_bytes) {
  if (FileOf(to) != nullptr && (FileOf(to)->flags() & O_APPEND) != 0) return -EINVAL;
  return Copy(from, offset, to, nullptr, size_bytes);
}

long CopyRange(int from, off_t* from_offset, int to, off_t* to_offset, std::size_t size_bytes, unsigned flags) {
  const OpenFile *source = FileOf(from), *target = FileOf(to);
  if (source == nullptr || target == nullptr || (target->flags() & O_APPEND) != 0) return -EBADF;
  if (flags != 0 || !source->file().is_regular() || !target->file().is_regular()) return -EINVAL;
  const std::uint64_t begin = from_offset != nullptr ? *from_offset : source->position();
  const std::uint64_t to_begin = to_offset != nullptr ? *to_offset : target->position();
  if (source->file().kind == FileKind::kStored) CheckIsNotStale(source->file());
  size_bytes = std::min(size_bytes, std::max(source->file().Size(), begin) - begin);
  const bool overlaps = begin < to_begin + size_bytes && to_begin < begin + size_bytes;
  if (overlaps && source->file().path == target->file().path) return -EINVAL;
  return Copy(from, from_offset, to, to_offset, size_bytes);
}

long Allocate(int descriptor, int mode, off_t offset, off_t size_bytes) {
  const OpenFile* open = FileOf(descriptor);
  off_t end = 0;
  if (open == nullptr) return -EBADF;
  if (offset < 0 || size_bytes <= 0 || __builtin_add_overflow(offset, size_bytes, &end)) return -EINVAL;
  if (!open->can_write()) return -EBADF;
  if (!open->file().is_regular()) return open->file().is_pipe() ? -ESPIPE : -ENODEV;
  if (mode == FALLOC_FL_KEEP_SIZE) return 0;
  if (mode != 0) return Decline("fallocate with a mode other than FALLOC_FL_KEEP_SIZE", EOPNOTSUPP);
  return std::cmp_greater(end, open->file().Size()) ? open->Resize(end) : 0;
}

}  // namespace

Answer AnswerTransferCall(const SystemCall& call) {
  const auto [a, b, c, d, e, f] = call.arguments;
  off_t offset = d;
  const SystemCall in_turn = {0, {a, b, c}}, at_offset = {0, {a, b, c, static_cast<long>(AddressOf(&offset))}};
  switch (call.number) {
    case SYS_read:
      return in_turn(One<kRead>);
    case SYS_write:
      return in_turn(One<kWrite>);
    case SYS_pread64:
      return at_offset(One<kRead>);
    case SYS_pwrite64:
      return at_offset(One<kWrite>);
    case SYS_readv:
      return in_turn(Pieces<kRead>);
    case SYS_writev:
      return in_turn(Pieces<kWrite>);
    case SYS_preadv:
      return at_offset(Pieces<kRead>);
    case SYS_pwritev:
      return at_offset(Pieces<kWrite>);
    case SYS_sendfile:
      return call(SendFile);
    case SYS_copy_file_range:
      return call(CopyRange);
    case SYS_fallocate:
      return call(Allocate);
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
