#include "toolchain/guest/linux/open_file.h"

#include <dirent.h>
#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <cstddef>
#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/text.h"
#include "toolchain/guest/ticks.h"

namespace tine::guest {
namespace {

// Less is taken for a value that the program asked for, and not for reading ahead.
constexpr std::size_t kLeastBufferBytes = 512;

Range RangeOf(std::span<char> bytes) { return {AddressOf(bytes.data()), AddressOf(bytes.data()) + bytes.size()}; }

void CountMove(Moment opened) {
  if (!task.is_root() && opened < task.origin->moment) ++task.moves_in_inherited_files;
}

// A reader must keep its place in its buffer somewhere. So the buffer is no reader's if marked code filled it, and
// nothing else that the task inherited has been written.
bool IsAllThatWasWritten(Range buffer) {
  if (task.has_written_beside_a_buffer || task.children_forked != 0) return false;
  RangeSet rest(PrivateMemory());
  for (const Range range : task.origin->keep) rest.Add(range);
  rest.Remove(buffer);
  rest.Remove(task.heap.slice());
  const Ranges others = rest.ToVector();
  task.has_written_beside_a_buffer = CallNode(Call::kHasStored, ArrayOf(std::span(&buffer, 1))) == 0 ||
                                     CallNode(Call::kHasWritten, ArrayOf(others)) != 0;
  return !task.has_written_beside_a_buffer;
}

// One logged number is stretched over the whole read, or filling a stream's buffer would take a thousand calls.
std::uint64_t FillRandomly(std::span<char> bytes) {
  SpendOnBytes(bytes.size());
  const std::uint64_t seed = CallNode(Call::kRandom);
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(seed)) {
    const std::uint64_t word = offset == 0 ? seed : Scramble(seed + offset);
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), bytes.size() - offset));
  }
  return bytes.size();
}

std::uint64_t Fetch(const File& file, std::uint64_t offset, std::span<char> bytes) {
  switch (file.kind) {
    case FileKind::kInput: {
      if (offset >= file.input.size()) return 0;
      const std::uint64_t size_bytes = std::min(bytes.size(), file.input.size() - offset);
      std::memcpy(bytes.data(), reinterpret_cast<const void*>(file.input.begin + offset), size_bytes);
      return size_bytes;
    }
    case FileKind::kStored: {
      const std::span<char> some = bytes.first(Affordable<char>(bytes.size()));
      const std::uint64_t size_bytes = ReadFile(StoredNameOf(file.path), offset, some);
      SpendOnBytes(size_bytes);
      return size_bytes;
    }
    case FileKind::kZero:
      std::ranges::fill(bytes, 0);
      return bytes.size();
    case FileKind::kRandom:
      return FillRandomly(bytes);
    case FileKind::kStdin: {
      SendText();  // A prompt must be seen before its answer is waited for.
      const std::uint64_t size_bytes = CallNode(Call::kReadStdin, bytes.size());
      TakeAnswer(bytes.data(), size_bytes);
      return size_bytes;
    }
    default:
      return 0;
  }
}

}  // namespace

long OpenFile::Read(int descriptor, std::span<char> bytes) {
  CheckNotRefilled(RangeOf(bytes));
  const long result = ReadAt(position_, bytes);
  // It has gone through to the end, and may now store its result. A reader that is still filling goes on further up.
  if (result == 0 && !bytes.empty() && LastRefilled().begin == RangeOf(bytes).begin) ForgetRefillIfNoReader();
  if (result <= 0) return result;
  position_ += result;
  CountMove(opened_);
  moved_at_depth_ = task.depth;
  if (file_.is_regular() && bytes.size() >= kLeastBufferBytes && !HasStream(descriptor)) NoteRefill(RangeOf(bytes));
  return result;
}

bool OpenFile::HasLeftParentsPosition() const {
  return file_.is_regular() && moved_at_depth_ == task.depth && opened_ < task.origin->moment;
}

void OpenFile::CheckNotRefilled(Range buffer) const {
  if (buffer.empty() || !refilled_by_child_.Overlaps(buffer)) return;
  FailTask("a child read on in " + file_.path +
           " through a buffer that came with its join, but each task has its own position: seek before reading "
           "again, fork with only(...), or let the child open the file itself");
}

bool OpenFile::IsMergedRefill(Range buffer) const {
  if (task.is_root() || opened_ > task.origin->moment || !task.Keeps(buffer.begin)) return false;
  return !kProgramHeap.Contains(buffer.begin) || !task.heap.Owns(buffer.begin);
}

void OpenFile::NoteRefill(Range buffer) {
  if (!first_filled_at_depth_) first_filled_at_depth_ = task.depth;
  if (!IsMergedRefill(buffer)) return;
  if (LastRefilled().empty()) refilled_ = RangeSet(PrivateMemory());
  refilled_.Add(buffer);
  last_refilled_ = buffer;
  refilled_at_depth_ = task.depth;
}

Range OpenFile::LastRefilled() const { return refilled_at_depth_ == task.depth ? last_refilled_ : Range{}; }

Ranges OpenFile::RefilledBuffers() const {
  return LastRefilled().empty() ? Ranges(PrivateMemory()) : refilled_.ToVector();
}

void OpenFile::ForgetRefillIfNoReader() {
  // What an ancestor had read ahead is gone, even if the reader's place ends as it began, or is stored only later.
  if (LastRefilled().empty() || first_filled_at_depth_ != task.depth) return;
  if (IsAllThatWasWritten(last_refilled_)) last_refilled_ = {};
}

void OpenFile::NoteChildsRefill(Range buffer) {
  refilled_by_child_.Add(buffer);
  NoteRefill(buffer);
}

long OpenFile::ReadAt(std::uint64_t offset, std::span<char> bytes) const {
  if ((flags_ & O_ACCMODE) == O_WRONLY) return -EBADF;
  if (file_.kind == FileKind::kFolder) return -EISDIR;
  return bytes.empty() ? 0 : static_cast<long>(Fetch(file_, offset, bytes));
}

long OpenFile::Write(std::span<const char> bytes) {
  const long result = WriteAt(position_, bytes);
  if (result > 0) position_ = (flags_ & O_APPEND) != 0 ? file_.Size() : position_ + result;
  return result;
}

long OpenFile::WriteAt(std::uint64_t offset, std::span<const char> bytes) const {
  if ((flags_ & O_ACCMODE) == O_RDONLY) return -EBADF;
  SpendOnBytes(bytes.size());
  if ((flags_ & O_APPEND) != 0) offset = file_.Size();  // Even for pwrite, as on Linux.
  if (file_.kind == FileKind::kStored) WriteFile(StoredNameOf(file_.path), offset, bytes);
  if (file_.kind == FileKind::kText) WriteText(file_.stream, {bytes.data(), bytes.size()});
  return std::ssize(bytes);
}

long OpenFile::Seek(std::int64_t offset, int whence) {
  if (file_.is_pipe()) return -ESPIPE;
  if (whence != SEEK_SET && whence != SEEK_CUR && whence != SEEK_END) return -EINVAL;
  const std::uint64_t origin = whence == SEEK_SET ? 0 : whence == SEEK_CUR ? position_ : file_.Size();
  const auto position = static_cast<long>(origin + offset);
  if (position < 0) return -EINVAL;
  if (std::cmp_not_equal(std::exchange(position_, position), position)) {
    moved_at_depth_ = task.depth;
    CountMove(opened_);
  }
  if (whence != SEEK_CUR) refilled_by_child_ = RangeSet(PrivateMemory());
  if (whence != SEEK_CUR && first_filled_at_depth_ == task.depth) first_filled_at_depth_.reset();
  return position;
}

long OpenFile::Resize(std::int64_t size_bytes) const {
  if (file_.kind != FileKind::kStored || (flags_ & O_ACCMODE) == O_RDONLY || size_bytes < 0) return -EINVAL;
  ResizeFile(StoredNameOf(file_.path), size_bytes);
  return 0;
}

long OpenFile::ReadEntries(std::span<char> bytes) {
  if (file_.kind != FileKind::kFolder) return -ENOTDIR;
  CheckNotRefilled(RangeOf(bytes));
  if (position_ == 0 || entries_.empty()) {
    FolderEntries entries = ListFolder(file_.path);
    entries.insert({{".", true}, {"..", true}});
    entries_.assign(entries.begin(), entries.end());
  }
  std::size_t used_bytes = 0;
  while (position_ < entries_.size()) {
    const auto& [name, is_folder] = entries_[position_];
    constexpr std::size_t kHeaderBytes = offsetof(dirent64, d_name);
    const std::size_t entry_bytes = RoundUp(kHeaderBytes + name.size() + 1, alignof(dirent64));
    if (entry_bytes > bytes.size() - used_bytes) break;
    ++position_;
    const dirent64 header = {InodeOf(AbsolutePath(file_.path, name)), static_cast<off64_t>(position_),
                             static_cast<unsigned short>(entry_bytes),
                             static_cast<unsigned char>(is_folder ? DT_DIR : DT_REG)};
    std::memcpy(&bytes[used_bytes], &header, kHeaderBytes);
    std::memcpy(&bytes[used_bytes + kHeaderBytes], name.c_str(), name.size() + 1);
    used_bytes += entry_bytes;
  }
  CountMove(opened_);
  if (used_bytes != 0) NoteRefill(RangeOf(bytes));
  return used_bytes == 0 && position_ < entries_.size() ? -EINVAL : static_cast<long>(used_bytes);
}

}  // namespace tine::guest
