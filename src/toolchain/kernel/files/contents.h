#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include "toolchain/kernel/core/result.h"
#include "toolchain/kernel/files/holes.h"

namespace tine::kernel {

struct SweptChunk;

// The bytes of a regular file. They stay in their image until it is changed, and then have a slot of the shared file.
class Contents {
 public:
  // On the host.
  struct Place {
    int file = -1;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };

  Contents() = default;
  Contents(const Contents&) = delete;
  ~Contents();

  void SetFromImage(int image, std::uint64_t offset, std::uint64_t size);
  std::uint64_t size() const { return size_; }
  // Where the last bytes end that its image gave it, and that have not been written over since.
  std::uint64_t given_end() const { return given_begin_ < given_end_ ? given_end_ : 0; }
  // Of all its bytes. Those of an image may not have been loaded.
  Place PlaceForViewing();

  // These stop at the end.
  std::uint64_t Read(std::uint64_t offset, std::span<char> bytes) const;
  std::string Read(std::uint64_t offset, std::uint64_t count) const;
  // EFBIG past abi::command::kMostFileBytes.
  Result<> Write(std::uint64_t offset, std::string_view bytes);
  Result<> Resize(std::uint64_t size);
  void Zero(std::uint64_t offset, std::uint64_t count);
  // As fallocate does, within the file.
  void Allocate(std::uint64_t offset, std::uint64_t count);
  // A file has none once it has been mapped for writing, since no call tells which pages are written.
  const Holes& holes() const { return holes_; }

  // For as many of those pages as can be mapped, from the first. If none can, any access at that place faults.
  Place PlaceForMapping(std::uint64_t offset, std::uint64_t size);
  // Where it is in the shared file. That takes it out of its image.
  std::uint64_t OwnOffset();

  // While the result lives, the bytes may change without a call.
  std::shared_ptr<void> NoteSharedWriter();
  // While the result lives, a change fails the test if the bytes are still in their image, which cannot show it.
  std::shared_ptr<void> NoteSharedReader();
  bool has_shared_writer() const { return !shared_writer_.expired(); }
  bool has_changed() const { return has_changed_; }
  void ForgetChanges() { has_changed_ = false; }  // For what the kernel itself has written.

  // It has been run as code. A later change then raises `code_writes`.
  void NoteRun() { has_run_ = true; }
  static std::uint64_t code_writes();
  // By offset. A change empties it.
  std::map<std::uint64_t, std::shared_ptr<const SweptChunk>>& swept_chunks() { return swept_chunks_; }

 private:
  static constexpr int kOwn = -1;

  void BeforeChange();
  void WriteToSlot(std::uint64_t slot, std::uint64_t offset, std::string_view bytes) const;
  // From now on, if it is an own one.
  void KeepInMemory();
  void Grow(std::uint64_t size);
  void Punch(std::uint64_t offset, std::uint64_t count) const;

  int image_ = kOwn;
  bool has_changed_ = false;
  bool has_run_ = false;
  bool stays_in_memory_ = false;  // It has been mapped. Otherwise, see pieces.h.
  bool may_have_bytes_past_end_ = false;
  std::uint64_t offset_ = 0;  // Zero until an own one needs a slot.
  std::uint64_t size_ = 0;
  std::uint64_t given_begin_ = 0, given_end_ = 0;
  Holes holes_;
  std::weak_ptr<void> shared_writer_;
  std::weak_ptr<void> shared_reader_;
  std::map<std::uint64_t, std::shared_ptr<const SweptChunk>> swept_chunks_;
};

}  // namespace tine::kernel
