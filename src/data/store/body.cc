#include "data/store/body.h"

namespace tine {
namespace {

// All that is freed when a small blob is evicted, roughly.
std::int64_t HeapBytesOf(ByteView bytes) { return std::ssize(bytes) + 2 * sizeof(Body); }

}  // namespace

Result<std::shared_ptr<Body>> Body::Create(std::size_t size_bytes, const std::shared_ptr<Arena>& arena,
                                           Position position) {
  const Account::Scope nobody(nullptr);  // It can be evicted.
  auto body = std::make_shared<Body>(arena);
  if (size_bytes == kFrameBytes) {
    body->offset_ = TRY(arena->Take(position));
    body->bytes_ = arena->At(body->offset_);
  } else {
    body->small_ = std::make_unique_for_overwrite<std::uint8_t[]>(size_bytes);
    body->bytes_ = {body->small_.get(), size_bytes};
    arena->budget().AddSmallBlobs(HeapBytesOf(body->bytes_));
  }
  return body;
}

Result<std::vector<std::shared_ptr<Body>>> Body::CreateSlab(const std::shared_ptr<Arena>& arena) {
  const Account::Scope nobody(nullptr);
  const std::uint64_t first = TRY(arena->TakeSlab());
  std::vector<std::shared_ptr<Body>> bodies;
  for (std::uint64_t offset = first; offset < first + kSlabBytes; offset += kFrameBytes) {
    Body& body = *bodies.emplace_back(std::make_shared<Body>(arena));
    body.offset_ = offset;
    body.bytes_ = arena->At(offset);
  }
  return bodies;
}

Body::Pin::Pin(std::shared_ptr<Body> body) : body_(std::move(body)) {
  if (body_->pins_++ == 0) body_->arena_->budget().AddPinned(kFrameBytes);
}

Body::Pin::~Pin() {
  if (--body_->pins_ == 0) body_->arena_->budget().AddPinned(-std::int64_t{kFrameBytes});
}

Body::~Body() {
  if (is_frame()) arena_->Release(offset_);
  if (small_) arena_->budget().AddSmallBlobs(-HeapBytesOf(bytes_));
}

}  // namespace tine
