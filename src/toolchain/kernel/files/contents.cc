#include "toolchain/kernel/files/contents.h"

#include <fcntl.h>
#include <vector>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/files/images.h"

namespace tine::kernel {
namespace {

using abi::command::kMostFileBytes;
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

// `number` is that of pread or pwrite.
void Transfer(long number, int file, const char* bytes, std::uint64_t count, std::uint64_t offset) {
  for (std::uint64_t done = 0; done < count;) {
    const long moved = HostCall(number, file, bytes + done, count - done, offset + done);
    if (moved != -EINTR) done += MustSucceed(moved == 0 ? -1 : moved, "have more memory for its files");
  }
}

std::shared_ptr<void> Share(std::weak_ptr<void>& sharers) {
  std::shared_ptr<void> sharer = sharers.lock();
  if (!sharer) sharers = sharer = std::make_shared<char>();
  return sharer;
}

}  // namespace

Contents::~Contents() {
  if (image_ != kOwn || offset_ == 0) return;
  Punch(0, kMostFileBytes);
  free_slots.push_back(offset_);
}

void Contents::SetFromImage(int image, std::uint64_t offset, std::uint64_t size) {
  if (size == 0) return;
  image_ = image;
  offset_ = offset;
  size_ = size;
}

Contents::Place Contents::place() const {
  return {image_ == kOwn ? kSharedFile : abi::command::kFirstImageFile + image_, offset_, size_};
}

std::uint64_t Contents::Read(std::uint64_t offset, std::span<char> bytes) const {
  if (offset >= size_) return 0;
  const std::uint64_t count = std::min(bytes.size(), size_ - offset);
  if (image_ != kOwn) LoadFromImage(image_, offset_ + offset, count);
  Transfer(SYS_pread64, place().file, bytes.data(), count, offset_ + offset);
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
  Transfer(SYS_pwrite64, kSharedFile, bytes.data(), bytes.size(), offset_ + offset);
  size_ = std::max(size_, offset + bytes.size());
  return {};
}

Result<> Contents::Resize(std::uint64_t size) {
  if (size > kMostFileBytes) return Error(EFBIG);
  const bool shrinks = size < size_;
  size_ = std::min(size_, size);
  BeforeChange();
  if (shrinks) Punch(size, kMostFileBytes - size);
  Grow(size);
  return {};
}

void Contents::Zero(std::uint64_t offset, std::uint64_t count) {
  if (offset >= size_) return;
  BeforeChange();
  Punch(offset, std::min(count, size_ - offset));
}

Contents::Place Contents::PlaceForMapping(std::uint64_t offset, std::uint64_t size) {
  // What follows in an image is there or not, as other tests have asked for it.
  const std::uint64_t end = image_ == kOwn ? kMostFileBytes : PageEnd(size_);
  if (offset >= end) return {kSharedFile, kSharedFileBytes, 0};
  size = std::min(size, end - offset);
  if (image_ == kOwn) return {kSharedFile, OwnOffset() + offset, size};
  LoadFromImage(image_, offset_ + offset, size);
  return {place().file, offset_ + offset, size};
}

std::uint64_t Contents::OwnOffset() {
  if (image_ == kOwn && offset_ != 0) return offset_;
  const std::uint64_t slot = TakeSlot();
  for (std::uint64_t done = 0; done < size_; done += kMiB) {
    const std::string piece = Read(done, kMiB);
    Transfer(SYS_pwrite64, kSharedFile, piece.data(), piece.size(), slot + done);
  }
  image_ = kOwn;
  return offset_ = slot;
}

std::shared_ptr<void> Contents::NoteSharedWriter() {
  BeforeChange();
  may_have_bytes_past_end_ = true;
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

void Contents::Grow(std::uint64_t size) {
  if (size <= size_) return;
  if (may_have_bytes_past_end_) Punch(size_, size - size_);
  size_ = size;
}

void Contents::Punch(std::uint64_t offset, std::uint64_t count) const {
  MustSucceed(HostCall(SYS_fallocate, kSharedFile, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset_ + offset, count),
              "free a file's memory");
}

}  // namespace tine::kernel
