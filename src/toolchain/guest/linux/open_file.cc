#include "toolchain/guest/linux/open_file.h"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstddef>
#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/file_moves.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/kept_readers.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/copy_on_write.h"
#include "toolchain/guest/linux/detached_files.h"
#include "toolchain/guest/linux/named_pipes.h"
#include "toolchain/guest/linux/pipes.h"
#include "toolchain/guest/linux/scratch_files.h"
#include "toolchain/guest/linux/stored_files.h"
#include "toolchain/guest/linux/terminals.h"
#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/reseeding.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"
#include "toolchain/guest/text.h"
#include "toolchain/guest/ticks.h"

namespace tine::guest {
namespace {

// One logged number is stretched over the whole read, or filling a stream's buffer would take a thousand calls.
std::uint64_t FillRandomly(std::span<char> bytes) {
  SpendOnBytes(bytes.size());
  const std::uint64_t seed = DrawEntropy();
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(seed)) {
    const std::uint64_t word = offset == 0 ? seed : Scramble(seed + offset);
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), bytes.size() - offset));
  }
  return bytes.size();
}

std::uint64_t Fetch(const File& file, std::uint64_t offset, std::span<char> bytes) {
  switch (file.kind) {
    case FileKind::kInput: {
      // Whether Linux would show the new bytes depends on how they were put there, and a join does not say.
      if (!file.is_read_only() && FindFile(file.path).kind == FileKind::kStored) {
        FailTask(file.path + " was an input when it was opened, and has since been made an output: open it again");
      }
      if (IsUsersFile(file)) return ReadUsersFile(file, offset, bytes);
      if (offset >= file.input.size()) return 0;
      const std::uint64_t size_bytes = std::min(bytes.size(), file.input.size() - offset);
      std::memcpy(bytes.data(), reinterpret_cast<const void*>(file.input.begin + offset), size_bytes);
      return size_bytes;
    }
    case FileKind::kStored: {
      CheckIsNotStale(file);
      const std::span<char> some = bytes.first(Affordable<char>(bytes.size()));
      const std::uint64_t size_bytes = ReadFile(StoredNameOf(file.path), offset, some);
      CheckLacksNoText(file.path, /*is_at_end=*/size_bytes == 0);
      SpendOnBytes(size_bytes);
      return size_bytes;
    }
    case FileKind::kZero:
      std::ranges::fill(bytes, 0);
      return bytes.size();
    case FileKind::kRandom:
      return FillRandomly(bytes);
    case FileKind::kPipe:
      return TakeFromPipe(file, bytes);
    case FileKind::kStdin: {
      if (!task.is_root() || IsWithinTest()) return 0;
      SendText();  // A prompt must be seen before its answer is waited for.
      const std::uint64_t size_bytes = CallNode(Call::kReadStdin, bytes.size());
      TakeAnswer(bytes.data(), size_bytes);
      return size_bytes;
    }
    default:
      return 0;
  }
}

unsigned char EntryTypeOf(FileKind kind) {
  if (kind == FileKind::kFolder || kind == FileKind::kLink) return kind == FileKind::kFolder ? DT_DIR : DT_LNK;
  return kind == FileKind::kStored ? DT_REG : kind >= FileKind::kStdin ? DT_FIFO : DT_CHR;
}

}  // namespace

void OpenFile::LosePosition() {
  if (file_.is_regular() || file_.kind == FileKind::kFolder || file_.kind == FileKind::kStdin) has_position_ = false;
}

void OpenFile::CheckHasPosition() const {
  if (!has_position_) FailWithoutPosition(file_.Name());
}

void OpenFile::FollowEnd(std::uint64_t former_size) {
  if (position_ != former_size) return;
  writes_next_at_end_ = was_read_last_;
  skipped_to_end_ = !was_read_last_;
  if (skipped_to_end_) position_ = file_.Size();
}

void OpenFile::NotePlaced() {
  if (!can_write() || !file_.is_output() || std::exchange(placed_at_depth_, task.depth) == task.depth) return;
  is_placed_ = MayBeAnotherTasks(StoredNameOf(file_.path));  // In its own file it makes no difference.
}

long OpenFile::Read(std::span<char> bytes) {
  if (bytes.empty() || !can_read()) return ReadAt(0, bytes);
  CheckHasPosition();
  if (skipped_to_end_) FailWithoutPosition(file_.Name());
  const long result = ReadAt(position_, bytes);
  if (result < 0) return result;
  if (file_.is_regular()) position_ += result;
  was_read_last_ = true;
  writes_next_at_end_ = false;
  // A child finds a false end of stdin.
  if (result > 0 || file_.kind == FileKind::kStdin) {
    NoteMoveByReader(opened_, {AddressOf(bytes.data()), AddressOf(bytes.data()) + bytes.size()});
  }
  return result;
}

long OpenFile::ReadAt(std::uint64_t offset, std::span<char> bytes) const {
  if (!can_read()) return -EBADF;
  if (file_.kind == FileKind::kFolder) return -EISDIR;
  if (!bytes.empty()) CheckIsNotDetached(*this);
  return bytes.empty() ? 0 : static_cast<long>(Fetch(file_, offset, bytes));
}

long OpenFile::Write(std::span<const char> bytes) {
  if (!bytes.empty()) CopyBeforeWriting(*this);
  if (file_.kind != FileKind::kStored || !can_write()) return WriteAt(0, bytes);
  const bool appends = (flags_ & O_APPEND) != 0;
  if (!appends || !file_.is_output()) CheckHasPosition();  // What a child wrote to a scratch file is gone.
  if (bytes.empty()) return 0;
  SpendOnBytes(bytes.size());
  const UncountedWork paid_for;
  if (std::exchange(writes_next_at_end_, false) || appends) position_ = file_.Size();
  Reattach(file_.path);
  if (!appends) TellOfWrite(file_.path, HowWritten::kUpdate);
  (is_placed_ && !appends ? WriteFile : WriteOrAppend)(StoredNameOf(file_.path), position_, bytes);
  NoteWritten(file_.path);
  position_ += bytes.size();
  was_read_last_ = skipped_to_end_ = false;
  if (!file_.is_output()) NoteMove(opened_);
  return std::ssize(bytes);
}

long OpenFile::WriteAt(std::uint64_t offset, std::span<const char> bytes) const {
  if (!can_write()) return -EBADF;
  if (!bytes.empty()) CopyBeforeWriting(*this);
  SpendOnBytes(bytes.size());
  const UncountedWork paid_for;
  if ((flags_ & O_APPEND) != 0) offset = file_.Size();  // Even for pwrite, as on Linux.
  if (bytes.empty()) return 0;
  if (file_.kind == FileKind::kPipe) return (IsTerminal(file_) ? WriteToTerminal : AddToPipe)(file_, bytes);
  if ((flags_ & O_APPEND) == 0) TellOfWrite(file_.path, HowWritten::kUpdate);
  if (file_.kind == FileKind::kStored) WriteFile(StoredNameOf(file_.path), offset, bytes);
  NoteWritten(file_.path);
  if (file_.kind == FileKind::kText) {
    if (file_.stream == abi::Stream::kStderr) FlushStdoutOfTest();
    NoteText(file_.stream);
    WriteText(file_.stream, {bytes.data(), bytes.size()});
  }
  return std::ssize(bytes);
}

long OpenFile::Seek(std::int64_t offset, int whence) {
  if (file_.is_pipe()) return -ESPIPE;
  if (whence < SEEK_SET || whence > SEEK_HOLE) return -EINVAL;
  if (!file_.is_regular() && file_.kind != FileKind::kFolder) return 0;
  // Holes count as data, as on some of Linux's file systems.
  if (whence == SEEK_DATA || whence == SEEK_HOLE) {
    if (offset < 0 || std::cmp_greater_equal(offset, file_.Size())) return -ENXIO;
    return whence == SEEK_DATA ? Seek(offset, SEEK_SET) : Seek(0, SEEK_END);
  }
  if (whence == SEEK_CUR) CheckHasPosition();
  if (whence == SEEK_END && can_read()) CheckIsNotStale(file_);
  const std::uint64_t origin = whence == SEEK_SET ? 0 : whence == SEEK_CUR ? position_ : file_.Size();
  const auto position = static_cast<long>(origin + offset);
  if (position < 0) return -EINVAL;
  if (whence == SEEK_CUR && offset == 0) {
    if (writes_next_at_end_) FailWithoutPosition(file_.Name());  // It reads from one place, and writes at another.
    return position;
  }
  if (std::cmp_not_equal(std::exchange(position_, position), position)) NoteMoveByReader(opened_);
  has_position_ = true;
  writes_next_at_end_ = skipped_to_end_ = false;
  NotePlaced();
  return position;
}

long OpenFile::Resize(std::int64_t size_bytes) const {
  // As a model gives its image the size that it has.
  if (file_.kind == FileKind::kInput && can_write() && std::cmp_equal(size_bytes, file_.Size())) return 0;
  if (size_bytes >= 0) CopyBeforeWriting(*this, size_bytes);
  if (file_.kind != FileKind::kStored || !can_write() || size_bytes < 0) return -EINVAL;
  TellOfWrite(file_.path, size_bytes == 0 ? HowWritten::kEmptyFirst : HowWritten::kUpdate);
  ResizeFile(StoredNameOf(file_.path), size_bytes);
  NoteWritten(file_.path);
  return 0;
}

long OpenFile::ReadEntries(std::span<char> bytes) {
  if (file_.kind != FileKind::kFolder) return -ENOTDIR;
  if (IsUnlinked(file_.path)) return -ENOENT;
  CheckHasPosition();
  if (position_ == 0 || entries_.empty()) {
    FolderEntries entries = ListFolder(file_.path);
    entries.insert({{".", FileKind::kFolder}, {"..", FileKind::kFolder}});
    entries_.assign(entries.begin(), entries.end());
  }
  std::size_t used_bytes = 0;
  while (position_ < entries_.size()) {
    const auto& [name, kind] = entries_[position_];
    constexpr std::size_t kHeaderBytes = offsetof(dirent64, d_name);
    const std::size_t entry_bytes = RoundUp(kHeaderBytes + name.size() + 1, alignof(dirent64));
    if (entry_bytes > bytes.size() - used_bytes) break;
    ++position_;
    const File entry = {kind, AbsolutePath(file_.path, name)};
    const dirent64 header = {InodeAt(entry.path), static_cast<off64_t>(position_),
                             static_cast<unsigned short>(entry_bytes),
                             EntryTypeOf(IsNamedPipe(entry) ? FileKind::kPipe : kind)};
    std::memcpy(&bytes[used_bytes], &header, kHeaderBytes);
    std::memcpy(&bytes[used_bytes + kHeaderBytes], name.c_str(), name.size() + 1);
    used_bytes += entry_bytes;
  }
  if (used_bytes != 0) NoteMove(opened_);
  return used_bytes == 0 && position_ < entries_.size() ? -EINVAL : static_cast<long>(used_bytes);
}

}  // namespace tine::guest
