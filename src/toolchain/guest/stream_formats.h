// The width, precision, flags, fill, gcount and error state of the program's own streams, such as one on cout's buffer
// or on none. Almost any output stores to them, so they must not conflict; yet the parent can see them, so they must
// not be dropped. They travel in the child's will, and the last join wins. String streams are ordinary memory.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "abi/late_writes.h"
#include "toolchain/guest/claims.h"
#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/moment.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

struct StreamFormat {
  Address stream;  // Its ios_base.
  Address input;   // Its basic_istream, whose gcount is the last word. Or 0.
  std::array<std::uint64_t, 6> words;
  abi::StreamRecord record;  // Only at the fork.
};

struct FormatChange {
  enum Kind : std::uint32_t { kChanged, kDestroyed, kMade };

  StreamFormat format;
  Kind kind;
  std::uint32_t changed_words;  // A bit for each. The place of a destroyed stream may hold anything, so all of them.
};

// At a fork. Returns what it took out of `kept`, in order of address.
PrivateVector<StreamFormat> RemoveFormats(RangeSet& kept, Claims& claims);

// In a child that is ending, and then in its parent.
PrivateVector<FormatChange> ChangedFormats(std::span<const StreamFormat> at_fork, Moment forked);
void AdoptFormat(const FormatChange& change, std::span<const StreamFormat> at_fork, Moment forked);
// Adds what AdoptFormat will do.
void ListLateWrites(const FormatChange& change, std::span<const StreamFormat> at_fork,
                    PrivateVector<abi::LateWrite>& writes);

}  // namespace tine::guest
