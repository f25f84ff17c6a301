// How a child asks its parent for the indices of ios_base::xalloc: by the call that asks for more heap.
#pragma once

#include <cstdint>

namespace tine::abi {

// Set in a GrowHeap::size_bytes that is a count of indices. A node passes on the request and its reply unread. Only a
// replay refuses one, to a task that is never joined.
inline constexpr std::uint64_t kWantsIndices = 1ULL << 63;
// Set too, if the rest is the address of a kind of facet, whose one index is wanted.
inline constexpr std::uint64_t kWantsFacet = 1ULL << 62;

}  // namespace tine::abi
