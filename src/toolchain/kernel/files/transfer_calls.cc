// Reading, writing and resizing through a descriptor.

#include "toolchain/kernel/files/disk_files.h"
#include "toolchain/kernel/memory/file_mappings.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/simulators.h"

namespace tine::kernel {
namespace {

// Of a call that reads or writes.
Result<FilePointer> FileToUse(int descriptor, bool writes, File::Offset offset) {
  if (offset && static_cast<long>(*offset) < 0) return Error(EINVAL);
  FilePointer file = TRY(FileOfCall(descriptor));
  if (offset && !file->can_seek()) return Error(ESPIPE);
  if (!(writes ? file->is_writable() : file->is_readable())) return Error(EBADF);
  return file;
}

// `make_buffers` takes the access that they need.
template <bool kWrites>
CallResult Transfer(int descriptor, File::Offset offset, const auto& make_buffers) {
  const FilePointer file = TRY(FileToUse(descriptor, kWrites, offset));
  Buffers buffers = TRY(make_buffers(kWrites ? PROT_READ : PROT_WRITE));
  if (kWrites && ThisCall().done == 0) NoteWrite(descriptor, *file, buffers);
  if (kWrites) return WriteAll(file, buffers, true, [&] { return file->Write(buffers, offset); });
  const CallResult count = file->Read(buffers, offset);
  return count == Error(EAGAIN) ? WaitForFile(file, POLLIN) : count;
}

template <bool kWrites, bool kHasOffset>
CallResult TransferOne(int descriptor, Address address, std::uint64_t size, std::uint64_t offset) {
  return Transfer<kWrites>(descriptor, kHasOffset ? offset : File::Offset(),
                           [&](int access) { return Buffers::Of(address, size, access); });
}

template <bool kWrites, bool kHasOffset>
CallResult TransferVector(int descriptor, User<iovec> vector, std::uint64_t count, std::uint64_t offset) {
  return Transfer<kWrites>(descriptor, kHasOffset ? offset : File::Offset(),
                           [&](int access) { return Buffers::OfVector(vector, count, access); });
}

template <bool kWrites>
CallResult TransferWithFlags(int descriptor, User<iovec> vector, std::uint64_t count, long offset, long /*high*/,
                             int flags) {
  if ((flags & ~(RWF_HIPRI | RWF_DSYNC | RWF_SYNC)) != 0) return Error(EOPNOTSUPP);
  return offset == -1 ? TransferVector<kWrites, false>(descriptor, vector, count, 0)
                      : TransferVector<kWrites, true>(descriptor, vector, count, offset);
}

CallResult Lseek(int descriptor, long offset, unsigned whence) {
  const FilePointer file = TRY(FileOf(descriptor));
  return whence > SEEK_HOLE ? Error(EINVAL) : file->Seek(offset, whence);
}

template <bool kIsOldForm>
CallResult Getdents(int descriptor, Address address, std::uint32_t size) {
  const FilePointer file = TRY(FileOf(descriptor));
  if (file->kind() != File::Kind::kFolder) return Error(ENOTDIR);
  Buffers to = TRY(Buffers::Of(address, size, PROT_WRITE));
  return static_cast<FolderFile&>(*file).List(to, kIsOldForm);
}

CallResult Ftruncate(int descriptor, long size) {
  if (size < 0) return Error(EINVAL);
  const FilePointer file = TRY(FileOf(descriptor));
  if (file->kind() != File::Kind::kRegular || !file->is_writable()) return Error(EINVAL);
  TRY(Truncate(*file->inode(), size));
  return 0;
}

CallResult Fallocate(int descriptor, int mode, long offset, long size) {
  const FilePointer file = TRY(FileOf(descriptor));
  if (offset < 0 || size <= 0) return Error(EINVAL);
  if (mode != 0 && (mode & ~FALLOC_FL_PUNCH_HOLE) != FALLOC_FL_KEEP_SIZE) return Error(EOPNOTSUPP);
  if (!file->is_writable()) return Error(EBADF);
  Inode& inode = *file->inode();
  if (file->kind() != File::Kind::kRegular) return Error(S_ISFIFO(inode.mode) ? ESPIPE : ENODEV);
  if (size > INT64_MAX - offset) return Error(EFBIG);
  if ((mode & FALLOC_FL_PUNCH_HOLE) != 0) {
    const ChangeOfMappedFile change(inode);
    inode.contents.Zero(offset, size);
    inode.NoteModified();
  }
  if (mode == 0 && static_cast<std::uint64_t>(offset + size) > inode.contents.size())
    TRY(Truncate(inode, offset + size));
  if ((mode & FALLOC_FL_PUNCH_HOLE) == 0) inode.contents.Allocate(offset, size);
  return 0;
}

// There is no disk, so these have nothing to do.
CallResult Fsync(int descriptor) { return TRY(FileOf(descriptor))->can_wait() ? Error(EINVAL) : CallResult(0); }
CallResult Advise(int descriptor) {
  return S_ISFIFO(TRY(FileOf(descriptor))->inode()->mode) ? Error(ESPIPE) : CallResult(0);
}

}  // namespace

void AddTransferCalls(CallTable& table) {
  table.Add<TransferOne<false, false>>(SYS_read);
  table.Add<TransferOne<true, false>>(SYS_write);
  table.Add<TransferOne<false, true>>(SYS_pread64);
  table.Add<TransferOne<true, true>>(SYS_pwrite64);
  table.Add<TransferVector<false, false>>(SYS_readv);
  table.Add<TransferVector<true, false>>(SYS_writev);
  table.Add<TransferVector<false, true>>(SYS_preadv);
  table.Add<TransferVector<true, true>>(SYS_pwritev);
  table.Add<TransferWithFlags<false>>(SYS_preadv2);
  table.Add<TransferWithFlags<true>>(SYS_pwritev2);
  table.Add<Lseek>(SYS_lseek);
  table.Add<Getdents<true>>(SYS_getdents);
  table.Add<Getdents<false>>(SYS_getdents64);
  table.Add<Ftruncate>(SYS_ftruncate);
  table.Add<Fallocate>(SYS_fallocate);
  for (const int number : {SYS_fsync, SYS_fdatasync, SYS_syncfs}) table.Add<Fsync>(number);
  for (const int number : {SYS_fadvise64, SYS_readahead, SYS_sync_file_range}) table.Add<Advise>(number);
  table.Add<Succeed>(SYS_sync);
}

}  // namespace tine::kernel
