// Keeps stdio and iostreams out of conflicts, and their bytes in order. See journal/library-bookkeeping.md.
#pragma once

#include <span>

#include "guest/heap/range_set.h"
#include "guest/stream_parts.h"

namespace tine::guest {

// Gives stdin and stdout buffers that are never merged, so that using them allocates nothing.
void SetStandardBuffers();

// Hands the node all text and file contents that are still in a buffer. If there are none, it writes to no memory.
void FlushStreams();

// At the end of a child. The parent would never flush a FILE that the join brings it, so a write to one must go
// straight to its descriptor, which says what is wrong.
void UnbufferOwnFiles();

// Removes every FILE, every file stream and their buffers, so that each child has its own.
void RemoveStreams(RangeSet& kept);

// A file stream that a child inherited and destroyed. Its place is ordinary memory again, and may now hold something
// else, as in a variant. But the fork does not keep that place, so the child's will must carry its bytes.
struct FormerStream {
  Address filebuf;
  StreamParts parts;

  std::size_t size_bytes() const { return parts[0].size() + parts[1].size() + parts[2].size(); }
};

// In the parent. Does nothing if it has destroyed that stream itself.
void ReplaceStream(const FormerStream& stream, std::span<const char> bytes);

}  // namespace tine::guest
