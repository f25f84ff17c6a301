#include "toolchain/kernel/files/contents.h"

#include <fcntl.h>
#include <vector>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/files/images.h"
#include "toolchain/kernel/files/pieces.h"

namespace tine::kernel {
namespace {

using abi::command::kMostFileBytes;
using abi::command::kPieceBytes;
using abi::command::kSharedFile;
using abi::command::kSharedFileBytes;

static_assert(kKernelHeapOffset + kKernelHeapBytes <= kMostFileBytes, "the first slot is the kernel's");
constinit std::uint64_t next_slot = kMostFileBytes;
constinit std::vector<std::uint64_t> free_slots;
constinit std::uint64_t code_write_count = 0;

std::uint64_t TakeSlot() {
  if (free_slots.empty()) {
    if (next_slot == kSharedFileBytes) FailAsUnsupported("tried to have more than 16 million written files");
    return std::exchange(next_slot, next_slot + kMostFileBytes);
  }
  const std::uint64_t slot = free_slots.back();
  free_slots.pop_back();
  return slot;
}

// Calls `use(done, count)` for each stretch of that range of the shared file that lies within one piece.
void ForEachPiece(std::uint64_t offset, std::uint64_t size, auto use) {
  for (std::uint64_t done = 0, count = 0; done < size; done += count) {
    count = std::min(size - done, kPieceBytes - (offset + done) % kPieceBytes);
    use(done, count);
  }
}

std::uint64_t StartOfPiece(std::uint64_t offset) { return offset - offset % kPieceBytes; }

std::shared_ptr<void> Share(std::weak_ptr<void>& sharers) {
  std::shared_ptr<void> sharer = sharers.lock();
  if (!sharer) sharers = sharer = std::make_shared<char>();
  return sharer;
}

}  // namespace

Contents::~Contents() {
  if (image_ != kOwn || offset_ == 0) return;
  ForgetPiecesFrom(offset_);
  Punch(0, kMostFileBytes);
  free_slots.push_back(offset_);
}

void Contents::SetFromImage(int image, std::uint64_t offset, std::uint64_t size) {
  if (size == 0) return;
  image_ = image;
  offset_ = offset;
  size_ = given_end_ = size;
  for (const auto& [begin, end] : HolesInImage(image, offset, PageEnd(size))) holes_.Add(begin - offset, end - offset);
}

Contents::Place Contents::PlaceForViewing() {
  KeepInMemory();
  return {image_ == kOwn ? kSharedFile : abi::command::kFirstImageFile + image_, offset_, size_};
}

std::uint64_t Contents::Read(std::uint64_t offset, std::span<char> bytes) const {
  if (offset >= size_) return 0;
  const std::uint64_t count = std::min(bytes.size(), size_ - offset);
  const std::uint64_t start = offset_ + offset;
  if (image_ != kOwn) {
    LoadFromImage(image_, start, count);
    Transfer(SYS_pread64, abi::command::kFirstImageFile + image_, bytes.data(), count, start);
    return count;
  }
  ForEachPiece(start, count, [&](std::uint64_t done, std::uint64_t some) {
    BeforeReadingPiece(StartOfPiece(start + done));
    Transfer(SYS_pread64, kSharedFile, bytes.data() + done, some, start + done);
  });
  return count;
}

std::string Contents::Read(std::uint64_t offset, std::uint64_t count) const {
  std::string bytes(std::min(count, size_ - std::min(size_, offset)), '\0');
  Read(offset, bytes);
  return bytes;
}

Result<> Contents::Write(std::uint64_t offset, std::string_view bytes) {
  if (offset > kMostFileBytes || bytes.size() > kMostFileBytes - offset) return Error(EFBIG);
  BeforeChange();
  Grow(offset);
  size_ = std::max(size_, offset + bytes.size());
  if (offset <= given_begin_) given_begin_ = std::max(given_begin_, offset + bytes.size());
  Allocate(offset, bytes.size());
  WriteToSlot(offset_, offset, bytes);
  return {};
}

Result<> Contents::Resize(std::uint64_t size) {
  if (size > kMostFileBytes) return Error(EFBIG);
  const bool shrinks = size < size_;
  size_ = std::min(size_, size);
  given_end_ = std::min(given_end_, size);
  BeforeChange();
  if (shrinks) {
    holes_.Fill(PageEnd(size), kMostFileBytes);
    ForgetPiecesFrom(offset_ + size);
    Punch(size, kMostFileBytes - size);
  }
  Grow(size);
  return {};
}

void Contents::Zero(std::uint64_t offset, std::uint64_t count) {
  if (offset >= size_) return;
  BeforeChange();
  ForEachPiece(offset, std::min(count, size_ - offset), [&](std::uint64_t done, std::uint64_t some) {
    BeforeReadingPiece(StartOfPiece(offset_ + offset + done));
    Punch(offset + done, some);
  });
  if (!has_shared_writer()) holes_.Add(PageEnd(offset), std::min(PageStart(offset + count), PageEnd(size_)));
}

void Contents::Allocate(std::uint64_t offset, std::uint64_t count) {
  if (count > 0) holes_.Fill(PageStart(offset), PageEnd(offset + count));
}

Contents::Place Contents::PlaceForMapping(std::uint64_t offset, std::uint64_t size) {
  const std::uint64_t end = PageEnd(size_);
  if (offset >= end) return {kSharedFile, kSharedFileBytes, 0};
  size = std::min(size, end - offset);
  KeepInMemory();
  if (image_ == kOwn) return {kSharedFile, OwnOffset() + offset, size};
  LoadFromImage(image_, offset_ + offset, size);
  return {abi::command::kFirstImageFile + image_, offset_ + offset, size};
}

std::uint64_t Contents::OwnOffset() {
  if (image_ == kOwn && offset_ != 0) return offset_;
  const std::uint64_t slot = TakeSlot();
  for (std::uint64_t done = 0; done < size_; done += kMiB) WriteToSlot(slot, done, Read(done, kMiB));
  image_ = kOwn;
  return offset_ = slot;
}

std::shared_ptr<void> Contents::NoteSharedWriter() {
  BeforeChange();
  may_have_bytes_past_end_ = true;
  holes_ = {};
  return Share(shared_writer_);
}

std::shared_ptr<void> Contents::NoteSharedReader() { return Share(shared_reader_); }

std::uint64_t Contents::code_writes() { return code_write_count; }

void Contents::BeforeChange() {
  if (image_ != kOwn && !shared_reader_.expired()) {
    FailAsUnsupported("changed an image's file while that was mapped as shared and read-only");
  }
  OwnOffset();
  has_changed_ = true;
  swept_chunks_.clear();
  if (std::exchange(has_run_, false)) ++code_write_count;
}

void Contents::WriteToSlot(std::uint64_t slot, std::uint64_t offset, std::string_view bytes) const {
  ForEachPiece(offset, bytes.size(), [&](std::uint64_t done, std::uint64_t some) {
    const std::uint64_t piece = StartOfPiece(offset + done);
    if (!stays_in_memory_ && piece + kPieceBytes <= size_) BeforeWritingPiece(slot + piece);
    Transfer(SYS_pwrite64, kSharedFile, bytes.data() + done, some, slot + offset + done);
  });
}

void Contents::KeepInMemory() {
  if (image_ == kOwn && !std::exchange(stays_in_memory_, true) && offset_ != 0) FetchAllPieces(offset_);
}

void Contents::Grow(std::uint64_t size) {
  if (size <= size_) return;
  if (may_have_bytes_past_end_) Punch(size_, size - size_);
  if (!has_shared_writer()) holes_.Add(PageEnd(size_), PageEnd(size));
  size_ = size;
}

void Contents::Punch(std::uint64_t offset, std::uint64_t count) const {
  MustSucceed(HostCall(SYS_fallocate, kSharedFile, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset_ + offset, count),
              "free a file's memory");
}

}  // namespace tine::kernel
