#include "toolchain/guest/kept_readers.h"

#include <algorithm>

#include "toolchain/guest/file_moves.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

// So much of each end of a place is searched for pointers. A reader has them before or after its buffer.
constexpr std::uint64_t kSearchedBytes = 4096;

// By open file, and whether there was a buffer: the depth of the last task that searched.
constinit Lazy<PrivateMap<std::pair<Moment, bool>, std::uint32_t>> searched;

bool HasWord(Range bytes, auto is_wanted) {
  const Unprotected unprotected({RoundDown(bytes.begin, kPageBytes), RoundUp(bytes.end, kPageBytes)});
  for (Address at = RoundUp(bytes.begin, sizeof at); at + sizeof at <= bytes.end; at += sizeof at) {
    if (is_wanted(*reinterpret_cast<const Address*>(at))) return true;  // NOLINT(performance-no-int-to-ptr)
  }
  return false;
}

bool PointsToReader(Range place, Range buffer, Address file) {
  // As a reader refills its buffer, it points just past that.
  if (!buffer.empty() && !place.Contains(buffer.end)) ++buffer.end;
  const auto is_readers = [&](Address word) { return buffer.Contains(word) || (file != 0 && word == file); };
  const std::uint64_t size_bytes = std::min(place.size(), kSearchedBytes);
  return HasWord({place.begin, place.begin + size_bytes}, is_readers) ||
         HasWord({place.end - size_bytes, place.end}, is_readers);
}

}  // namespace

void NoteMoveByReader(Moment opened, Range buffer) {
  PrivateVector<const Fork*> keeping_part;
  std::optional<bool> searches;
  for (const Fork* fork = task.origin; fork != nullptr && opened < fork->moment; fork = fork->above) {
    if (fork->keeps_heap) continue;
    if (!searches) searches = std::exchange((*searched)[{opened, buffer.empty()}], task.depth) != task.depth;
    const auto is_part = [&](Range place) {
      return (place.begin < buffer.end && buffer.begin < place.end) ||
             (*searches && PointsToReader(place, buffer, AddressOf(StreamOn(opened))));
    };
    if (std::ranges::none_of(fork->keep, is_part)) break;
    keeping_part.push_back(fork);
  }
  NoteMove(opened, keeping_part);
}

}  // namespace tine::guest
