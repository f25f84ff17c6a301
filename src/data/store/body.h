#pragma once

#include "data/store/arena.h"

namespace tine {

// A cached blob's bytes in memory: in the arena if they are a whole frame, and otherwise on the heap.
class Body {
 public:
  // Holds a frame that a sandbox may have mapped.
  class Pin {
   public:
    explicit Pin(std::shared_ptr<Body> body);
    Pin(const Pin&) = delete;
    ~Pin();

   private:
    std::shared_ptr<Body> body_;
  };

  // With any contents.
  static Result<std::shared_ptr<Body>> Create(std::size_t size_bytes, const std::shared_ptr<Arena>& arena,
                                              Position position = {});
  // The frames of a whole slab, in order.
  static Result<std::vector<std::shared_ptr<Body>>> CreateSlab(const std::shared_ptr<Arena>& arena);
  explicit Body(std::shared_ptr<Arena> arena) : arena_(std::move(arena)) {}
  ~Body();

  MutableByteView bytes() const { return bytes_; }
  bool is_frame() const { return bytes_.size() == kFrameBytes; }
  bool is_pinned() const { return pins_ > 0; }
  std::uint64_t arena_offset() const { return offset_; }

 private:
  std::shared_ptr<Arena> arena_;
  MutableByteView bytes_;
  std::unique_ptr<std::uint8_t[]> small_;
  std::uint64_t offset_ = 0;
  std::atomic<std::uint32_t> pins_ = 0;
};

}  // namespace tine
