#include "toolchain/kernel/files/disk_files.h"

#include <dirent.h>
#include <sys/ioctl.h>
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/memory/file_mappings.h"
#include "toolchain/kernel/process/signals.h"

namespace tine::kernel {
namespace {

std::uint64_t SizeLimit() { return ThisProcess().limits[RLIMIT_FSIZE].rlim_cur; }

std::unexpected<int> FailAsPastLimit() {
  SendSignal(ThisProcess(), SignalFrom(ThisProcess(), SIGXFSZ, SI_USER), this_thread);
  return Error(EFBIG);
}

}  // namespace

FilePointer RegularFile::WithText(InodePointer inode, int flags, std::string_view text) {
  auto file = std::make_shared<RegularFile>(std::move(inode), flags);
  file->text_ = text;
  return file;
}

CallResult RegularFile::Read(Buffers& to, Offset offset) {
  const std::uint64_t start = offset.value_or(position_);
  const std::uint64_t count = TRY(to.Limit(size() - std::min(size(), start)));
  for (std::uint64_t done = 0; done < count;) {
    const std::span<char> piece = to.NextPiece(count - done);
    done += text_ ? text_->copy(piece.data(), piece.size(), start + done) : inode()->contents.Read(start + done, piece);
  }
  if (!offset) position_ += count;
  return count;
}

CallResult RegularFile::Write(Buffers& from, Offset offset) {
  if (text_) return Error(EINVAL);
  if (from.wanted() == 0) return 0;
  const std::uint64_t start = (flags & O_APPEND) != 0 ? size() : offset.value_or(position_);
  if (start >= SizeLimit()) return FailAsPastLimit();
  const std::uint64_t count = TRY(from.Limit(SizeLimit() - start));
  const ChangeOfMappedFile change(*inode());
  for (std::uint64_t done = 0; done < count;) {
    const std::span<char> piece = from.NextPiece(count - done);
    TRY(inode()->contents.Write(start + done, {piece.data(), piece.size()}));
    done += piece.size();
  }
  inode()->NoteModified();
  if (!offset) position_ = start + count;
  return count;
}

CallResult RegularFile::Seek(long offset, int whence) {
  if (whence == SEEK_DATA || whence == SEEK_HOLE) {
    const Holes& holes = inode()->contents.holes();
    const std::uint64_t found = whence == SEEK_DATA ? holes.NextData(offset) : offset;
    if (found >= size()) return Error(ENXIO);
    return position_ = whence == SEEK_DATA ? found : std::min(holes.NextHole(offset), size());
  }
  const auto position = static_cast<long>(offset + (whence == SEEK_CUR ? position_ : whence == SEEK_END ? size() : 0));
  if (position < 0) return Error(EINVAL);
  return position_ = position;
}

CallResult RegularFile::Control(std::uint32_t request, Address argument) {
  constexpr std::uint32_t kClone = 0x4004'9409, kCloneRange = 0x4020'940d, kMapExtents = 0xc020'660b;
  if (request == kClone || request == kCloneRange || request == kMapExtents) return Error(EOPNOTSUPP);  // As by tmpfs.
  if (request != FIONREAD) return Error(ENOTTY);
  return User<int>{argument}.Store(static_cast<int>(size() - position_));
}

Result<> Truncate(Inode& inode, long size) {
  if (size < 0 || inode.behaviour) return Error(EINVAL);
  if (static_cast<std::uint64_t>(size) > std::max(SizeLimit(), inode.contents.size())) return FailAsPastLimit();
  const ChangeOfMappedFile change(inode);
  TRY(inode.contents.Resize(size));
  inode.NoteModified();
  return {};
}

CallResult FolderFile::Seek(long offset, int whence) {
  if (whence == SEEK_CUR) offset += position_;
  if (whence > SEEK_CUR || offset < 0) return Error(EINVAL);
  return position_ = offset;
}

CallResult FolderFile::List(Buffers& to, bool is_old_form) {
  Inode& folder = *inode();
  if (folder.links == 0) return Error(ENOENT);
  if (position_ == 0 || names_.empty()) {
    names_ = folder.Names();
    names_.insert(names_.begin(), {".", ".."});
  }
  long count = 0;
  for (; position_ < names_.size(); ++position_) {
    const std::string& name = names_[position_];
    const InodePointer found = position_ > 1                     ? folder.Find(name)
                               : position_ == 1 && folder.parent ? folder.parent
                                                                 : inode();
    if (!found) continue;
    dirent64 entry{.d_ino = found->number,
                   .d_off = static_cast<long>(position_ + 1),
                   .d_reclen = static_cast<unsigned short>((offsetof(dirent64, d_name) + name.size() + 8) & -8),
                   .d_type = static_cast<unsigned char>(IFTODT(found->mode))};
    name.copy(entry.d_name, sizeof entry.d_name - 1);
    if (entry.d_reclen > to.size())
      return count > 0 ? CallResult(count) : Error(entry.d_reclen > to.wanted() ? EINVAL : EFAULT);
    std::string record(BytesOf(entry).substr(0, entry.d_reclen));
    const auto type = record.begin() + offsetof(dirent64, d_type);
    if (is_old_form) std::rotate(type, type + 1, record.end());
    to.Put(record);
    count += entry.d_reclen;
  }
  return count;
}

}  // namespace tine::kernel
