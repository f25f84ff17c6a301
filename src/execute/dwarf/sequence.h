#pragma once

#include "execute/dwarf/place.h"

namespace tine {

// Elements that lie one after another.
struct Sequence {
  Type element;  // Its size is not zero.
  abi::Address begin;
  std::uint64_t count;

  abi::Address AddressOf(std::uint64_t index) const { return begin + index * element.size_bytes(); }
};

// The elements of an array, or of libstdc++'s array, vector or string. Nothing for any other type, even one that
// is derived from those.
Result<std::optional<Sequence>> ElementsOf(const Type& type, abi::Address address, const ReadMemory& memory);

// Whether it is a vector or a string, whose elements are not among its own bytes.
bool HasBuffer(const Type& type);
// Whether any of its members or elements is, at any depth; or it is or has a map, a list or the like.
bool HasBuffersWithin(const Type& type);
// Whether it is one of the library's streams or their buffers, or has one at any depth.
bool HasStream(const Type& type);

Result<std::uint64_t> ReadWord(abi::Address address, const ReadMemory& memory);

}  // namespace tine
