// Keeps stdio and iostreams out of conflicts, and their bytes in order. See journal/library-bookkeeping.md.
#pragma once

#include <array>
#include <cstdint>
#include <cstdio>
#include <span>

#include "abi/late_writes.h"
#include "toolchain/guest/claims.h"
#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/moment.h"
#include "toolchain/guest/private_memory.h"
#include "toolchain/guest/stream_parts.h"

namespace tine::guest {

// Gives stdin and stdout buffers that are never merged, so that using them allocates nothing.
void SetStandardBuffers();

// Hands the node all text and file contents that are still in a buffer. If there are none, it writes to no memory.
void FlushStreams();

// At the end of a child. The parent would never flush a FILE that the join brings it, so a write to one must go
// straight to its own function, or to its descriptor, which says what is wrong.
void UnbufferOwnFiles();

// After a join has added text to the files of stdout and stderr.
void ForgetStandardPositions();

// Whether a FILE or a file stream reads from it.
bool HasStream(int descriptor);

// Changes when a FILE or a file stream is read, even from its buffer.
std::uint64_t DigestOfReadPositions();

// cin, cout and the rest, each null unless it has been constructed. A wide one's pointers lie where a narrow one's do.
std::array<const std::ios*, 8> StandardStreams();

// The file streams that a fork has left out, each with the address of its filebuf.
PrivateVector<std::pair<Address, const std::ios*>> ForkedFileStreams();
// False once a join has brought its end.
bool IsForkedFileStream(Address filebuf);

// What a file stream is open on. Its position and format are each task's own, and so is closing it.
struct StreamFile {
  Address filebuf;
  Address ios;            // 0 if it has none.
  const std::FILE* file;  // Null if it is closed.
  std::uint32_t mode;
  std::uint32_t state;
};

// Removes every FILE, every file stream and their buffers, so that each child has its own. Returns the file streams, in
// order of address.
PrivateVector<StreamFile> RemoveStreams(RangeSet& kept, Claims& claims);

// In a child that is ending: the file streams that it made, opened, moved or swapped, by whatever means.
PrivateVector<StreamFile> ChangedStreams(std::span<const StreamFile> at_fork, Moment forked);

// In the parent. The stream is then open or closed, good or failed, as the child left it, unless the parent has itself
// opened or closed it since the fork. The file stays the child's, so reading or writing it fails the task.
void AdoptStream(const StreamFile& changed, std::span<const StreamFile> at_fork, Moment forked);
// Adds what that may change.
void ListLateWrites(const StreamFile& changed, std::span<const StreamFile> at_fork,
                    PrivateVector<abi::LateWrite>& writes);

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
