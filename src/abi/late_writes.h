// What a parent's runtime will store for a child once its call to join returns: the changes to inherited streams, which
// come by the child's message and not by the merge. They belong to that child's step, so the message begins with a list
// of them for those who look at a step. A node that runs the job takes no notice of it.
#pragma once

#include <array>
#include <cstdint>

#include "abi/layout.h"

namespace tine::abi {

// Followed by that many LateWrites. A message that has none lacks this too, and never begins with the tag.
struct LateWritesHeader {
  static constexpr std::uint64_t kTag = 0x8000'0001'6574'616c;
  std::uint64_t tag = kTag;
  std::uint64_t count = 0;
};

// The parent's record of a stream. It still has that stream if `words` are still at `address`.
struct StreamRecord {
  Address address;
  std::array<std::uint64_t, 2> words;
};

struct LateWrite {
  enum Kind : std::uint64_t {
    kCombine,  // A word, by CombineFormat.
    kReplace,  // A word.
    kEnd,      // No later write for that record is made.
    kUnknown,  // Any of the place may change, whatever the record.
  };
  Kind kind;
  Range place;
  StreamRecord record;
  std::uint64_t at_fork;
  std::uint64_t childs;
};

// The child's, unless it changed one half and the parent has only the other changed. Those are two fields, or two
// numbers of a program that has reused the place. No finer split is safe: a count of 256 and one of 5 would give 261.
constexpr std::uint64_t CombineFormat(std::uint64_t at_fork, std::uint64_t parents, std::uint64_t childs) {
  const auto halves = [&](std::uint64_t word) {
    return ((word ^ at_fork) << 32 != 0) + 2 * ((word ^ at_fork) >> 32 != 0);
  };
  return (halves(parents) & halves(childs)) == 0 ? parents ^ childs ^ at_fork : childs;
}

}  // namespace tine::abi
