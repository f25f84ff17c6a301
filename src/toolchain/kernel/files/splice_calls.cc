// Calls that move bytes from one descriptor to another.

#include "toolchain/kernel/files/pipe.h"
#include "toolchain/kernel/process/calls.h"

namespace tine::kernel {
namespace {

constexpr unsigned kSpliceFlags = SPLICE_F_MOVE | SPLICE_F_NONBLOCK | SPLICE_F_MORE | SPLICE_F_GIFT;

// The standard streams count, though they are not of Kind::kPipe.
bool IsPipe(const File& file) { return S_ISFIFO(file.inode()->mode); }

// One side of such a call.
class End {
 public:
  // Where `offset_at` is null, the file's own position is used and moved.
  static Result<End> Of(int descriptor, User<long> offset_at, bool writes) {
    End end(TRY(FileOf(descriptor)), offset_at);
    if (!(writes ? end.file->is_writable() : end.file->is_readable())) return Error(EBADF);
    if (!offset_at) return end;
    if (!end.file->can_seek()) return Error(ESPIPE);
    if (TRY(offset_at.Load()) < 0) return Error(EINVAL);
    return end;
  }

  Result<File::Offset> Offset() const {
    if (offset_at_) return TRY(offset_at_.Load());
    return file->kind() == File::Kind::kRegular ? File::Offset(TRY(file->Seek(0, SEEK_CUR))) : std::nullopt;
  }

  // A regular file's bytes stay where they are until Advance.
  Result<std::string> Read(std::uint64_t most) const {
    std::string bytes(most, '\0');
    Buffers room(bytes);
    bytes.resize(TRY(file->Read(room, TRY(Offset()))));
    return bytes;
  }

  // As much as it takes without waiting.
  CallResult Write(std::span<char> bytes) const {
    std::size_t done = 0;
    while (done < bytes.size()) {
      Buffers rest(bytes.subspan(done));
      const CallResult count = file->Write(rest, TRY(Offset()));
      if (!count) return done > 0 ? CallResult(done) : count;
      TRY(Advance(*count));
      done += *count;
    }
    return done;
  }

  CallResult Advance(long count) const {
    if (offset_at_) return offset_at_.Store(TRY(offset_at_.Load()) + count);
    return file->kind() == File::Kind::kRegular ? file->Seek(count, SEEK_CUR) : 0;
  }

  FilePointer file;

 private:
  End(FilePointer opened, User<long> offset_at) : file(std::move(opened)), offset_at_(offset_at) {}

  User<long> offset_at_;
};

// From a regular file. As on Linux, it waits for a socket until all is sent, and for a pipe only until some is.
CallResult CopyFromFile(const End& from, const End& to, std::uint64_t most) {
  constexpr std::uint64_t kMostBytesInCall = 0x7fff'f000;
  if (static_cast<long>(most) < 0) return Error(EINVAL);
  const std::uint64_t size = from.file->inode()->behaviour ? kMiB : from.file->inode()->contents.size();
  long& done = ThisCall().done;
  most = std::min({most, kMostBytesInCall, done + size - std::min(size, *TRY(from.Offset()))});
  while (static_cast<std::uint64_t>(done) < most) {
    std::string bytes = TRY(from.Read(std::min(most - done, to.file->can_wait() ? 16 * kPageBytes : kMiB)));
    if (bytes.empty()) break;
    CallResult count = to.Write(bytes);
    if (count == Error(EAGAIN) && (done == 0 || !IsPipe(*to.file))) count = WaitForFile(to.file, POLLOUT);
    if (!count) return count == Error(kMustWait) || done == 0 ? count : done;
    TRY(from.Advance(*count));
    done += *count;
  }
  return done;
}

CallResult Sendfile(int to_descriptor, int from_descriptor, User<long> offset_at, std::uint64_t most) {
  const End from = TRY(End::Of(from_descriptor, offset_at, false)), to = TRY(End::Of(to_descriptor, {}, true));
  if (from.file->kind() != File::Kind::kRegular || (to.file->flags & O_APPEND) != 0) return Error(EINVAL);
  return CopyFromFile(from, to, most);
}

CallResult CopyFileRange(int from_descriptor, User<long> from_at, int to_descriptor, User<long> to_at,
                         std::uint64_t most, unsigned flags) {
  const FilePointer files[] = {TRY(FileOf(from_descriptor)), TRY(FileOf(to_descriptor))};
  if (flags != 0) return Error(EINVAL);
  if (files[0]->inode()->is_folder() || files[1]->inode()->is_folder()) return Error(EISDIR);
  if (files[0]->kind() != File::Kind::kRegular || files[1]->kind() != File::Kind::kRegular) return Error(EINVAL);
  const End from = TRY(End::Of(from_descriptor, from_at, false)), to = TRY(End::Of(to_descriptor, to_at, true));
  if ((to.file->flags & O_APPEND) != 0) return Error(EBADF);
  if (from.file->inode()->behaviour || to.file->inode()->behaviour) return Error(EXDEV);
  const std::uint64_t source = *TRY(from.Offset()), target = *TRY(to.Offset());
  const std::uint64_t size = from.file->inode()->contents.size();
  most = std::min(most, size - std::min(size, source));
  if (from.file->inode() == to.file->inode() && source < target + most && target < source + most) return Error(EINVAL);
  return CopyFromFile(from, to, most);
}

CallResult CopyFromPipe(const End& from, const End& to, std::uint64_t most, unsigned flags, bool takes) {
  const bool may_wait = (flags & SPLICE_F_NONBLOCK) == 0;
  if (from.file->inode() == to.file->inode()) return Error(EINVAL);
  std::string bytes = PeekAtPipe(*from.file, most);
  if (bytes.empty())
    return (from.file->Events() & POLLHUP) != 0 ? 0 : CallResult(WaitForFile(from.file, POLLIN, may_wait));
  const CallResult count = to.Write(bytes);
  if (count == Error(EAGAIN)) return WaitForFile(to.file, POLLOUT, may_wait || !IsPipe(*to.file));
  if (count && takes) TRY(from.Read(*count));
  return count;
}

CallResult Splice(int from_descriptor, User<long> from_at, int to_descriptor, User<long> to_at, std::uint64_t most,
                  unsigned flags) {
  if (most == 0) return 0;
  if ((flags & ~kSpliceFlags) != 0) return Error(EINVAL);
  const End from = TRY(End::Of(from_descriptor, from_at, false)), to = TRY(End::Of(to_descriptor, to_at, true));
  if (!IsPipe(*to.file) && (!IsPipe(*from.file) || (to.file->flags & O_APPEND) != 0)) return Error(EINVAL);
  if (IsPipe(*from.file)) return CopyFromPipe(from, to, most, flags, /*takes=*/true);
  const bool may_wait = (flags & SPLICE_F_NONBLOCK) == 0;
  // Linux 6.1 cannot splice from /dev/null, or from a descriptor that stands for events.
  const bool has_bytes = from.file->kind() == File::Kind::kRegular || from.file->kind() == File::Kind::kSocket;
  if (!has_bytes) return Error(EINVAL);
  if ((to.file->Events() & POLLERR) != 0) return FailAsBrokenPipe();
  const std::uint64_t room = to.file->kind() == File::Kind::kPipe ? RoomInPipe(*to.file) : 16 * kPageBytes;
  if (room == 0) return WaitForFile(to.file, POLLOUT, may_wait);
  Result<std::string> bytes = from.Read(std::min(most, room));
  if (!bytes) return bytes.error() == EAGAIN ? WaitForFile(from.file, POLLIN) : Error(bytes.error());
  TRY(from.Advance(bytes->size()));
  return to.Write(*bytes);
}

CallResult Tee(int from_descriptor, int to_descriptor, std::uint64_t most, unsigned flags) {
  if ((flags & ~kSpliceFlags) != 0) return Error(EINVAL);
  if (most == 0) return 0;
  const End from = TRY(End::Of(from_descriptor, {}, false)), to = TRY(End::Of(to_descriptor, {}, true));
  if (!IsPipe(*from.file) || !IsPipe(*to.file)) return Error(EINVAL);
  return CopyFromPipe(from, to, most, flags, /*takes=*/false);
}

// The bytes are copied at once. Linux lends the pages, and forbids the caller to change them.
CallResult Vmsplice(int descriptor, User<iovec> vector, std::uint64_t count, unsigned flags) {
  if ((flags & ~kSpliceFlags) != 0) return Error(EINVAL);
  const FilePointer file = TRY(FileOfCall(descriptor));
  const bool writes = file->is_writable();
  Buffers buffers = TRY(Buffers::OfVector(vector, count, writes ? PROT_READ : PROT_WRITE));
  if (buffers.wanted() == 0) return 0;
  if (!IsPipe(*file)) return Error(EBADF);
  const CallResult moved = writes ? file->Write(buffers, {}) : file->Read(buffers, {});
  if (moved != Error(EAGAIN)) return moved;
  return WaitForFile(file, writes ? POLLOUT : POLLIN, (flags & SPLICE_F_NONBLOCK) == 0);
}

}  // namespace

void AddSpliceCalls(CallTable& table) {
  table.Add<Sendfile>(SYS_sendfile);
  table.Add<CopyFileRange>(SYS_copy_file_range);
  table.Add<Splice>(SYS_splice);
  table.Add<Tee>(SYS_tee);
  table.Add<Vmsplice>(SYS_vmsplice);
}

}  // namespace tine::kernel
