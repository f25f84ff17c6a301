#pragma once

#include "abi/calls.h"
#include "base/bytes.h"
#include "data/workspace/range.h"

namespace tine {

struct Reducer {
  Range place;
  abi::ReduceOp op = abi::ReduceOp::kSum;
  abi::Element element = abi::Element::kU8;
  TINE_FIELDS(place, op, element)
  bool Valid() const;

  std::size_t element_bytes() const;
  bool is_floating() const { return element == abi::Element::kF32 || element == abi::Element::kF64; }

  // Both take whole elements.
  void FillWithIdentity(MutableByteView elements) const;
  void Combine(MutableByteView parent, ByteView child) const;
};

RangeSet PlacesOf(std::span<const Reducer> reducers);

}  // namespace tine
