#pragma once

#include <variant>

#include "store/blob.h"
#include "workspace/mask.h"
#include "workspace/range.h"

namespace tine {

// Bytes that travel with their description if they are few, and otherwise stay where they were made.
struct Payload {
  std::variant<Bytes, Ref> value;
  TINE_FIELDS(value)

  static Result<Payload> Of(ByteView bytes, BlobSink& sink, const TaskId& origin);
  // The Blob may point into this Payload.
  Result<Blob> Read(BlobSource& source) const;
};

// A change to one block.
struct Edit {
  BlockIndex block{};
  Mask mask;      // Which bytes.
  Payload bytes;  // Their new values, packed together in address order.
  TINE_FIELDS(block, mask, bytes)
  bool Valid() const { return block < BlockOf(abi::kMarksOffset) && !mask.empty(); }
};

}  // namespace tine
