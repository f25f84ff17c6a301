#include "toolchain/guest/captured_handles.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <utility>

#include "abi/number_uses.h"
#include "toolchain/guest/heap/range_set.h"

namespace tine::guest {
namespace {

using abi::Address;
using abi::ClosurePart;
using abi::NumberUses;
using abi::Range;

// Storage has no members that are known, so it is taken in pieces of a descriptor's size.
constexpr std::uint64_t kPieceBytes = sizeof(int);

std::span<const char> Slice(std::span<const char> bytes, Range part) { return bytes.subspan(part.begin, part.size()); }

bool Differ(std::span<const char> some, std::span<const char> others, Range part) {
  return std::memcmp(&some[part.begin], &others[part.begin], part.size()) != 0;
}

Address WordAt(std::span<const char> bytes, std::uint64_t offset) {
  Address word = 0;
  if (offset + sizeof(word) <= bytes.size()) std::memcpy(&word, &bytes[offset], sizeof(word));
  return word;
}

// Calls `visit` with each element, or each piece.
void ForEachMember(const ClosurePart& part, auto visit) {
  const std::uint64_t step = part.kind == ClosurePart::kStorage ? kPieceBytes : part.element_bytes;
  const std::uint64_t end = part.at + std::uint64_t{part.element_bytes} * part.count;
  for (std::uint64_t at = part.at; at < end; at += step) visit(Range{at, std::min(at + step, end)});
}

// A string that was moved from points to its own room, which follows its length.
bool IsInAString(const ClosureNotes& notes, std::uint64_t word_at) {
  for (std::uint64_t back = 0; back <= std::min(word_at, 24UL); back += sizeof(Address)) {
    if (WordAt(notes.moved_from, word_at - back) == notes.source + word_at - back + 16) return true;
  }
  return false;
}

// With those of the other files that it is passed to.
std::uint32_t KindsOf(const void* table, int files_left = 3) {
  if (table == nullptr) return 0;
  const auto& uses = *static_cast<const NumberUses*>(table);
  std::uint32_t kinds = uses.kinds;
  for (const void* callee : std::span(reinterpret_cast<const void* const*>(&uses + 1), uses.callees))
    kinds |= callee == nullptr || files_left == 0 ? NumberUses::kMayName : KindsOf(callee, files_left - 1);
  constexpr std::uint32_t kAddsANegative = NumberUses::kAddsToItsCount | NumberUses::kGoesWithANegative;
  return (kinds & kAddsANegative) == kAddsANegative ? kinds | NumberUses::kLowersItsCount : kinds;
}

enum class Owns { kNo, kPerhaps, kYes };

bool MayName(const ClosurePart& part) { return (KindsOf(part.by_destructor) & NumberUses::kMayName) != 0; }

// Of a member that its object's move left as it was, as a lease leaves its slot and resets its pool. To assign to a
// lease gives up the slot too, but a number that is only reported at the end is just overwritten.
Owns OwnsIfKept(const ClosurePart& part) {
  return MayName(part) && (KindsOf(part.by_assignment) & NumberUses::kMayName) != 0 ? Owns::kPerhaps : Owns::kNo;
}

// Of a member of an object that was copied instead of moved.
Owns OwnsIfCopied(const ClosurePart& part) {
  const std::uint32_t copy = KindsOf(part.by_copy);
  if (copy == 0) return Owns::kNo;
  const std::uint32_t destructor = KindsOf(part.by_destructor);
  const auto undoes = [&](std::uint32_t raises, std::uint32_t lowers) {
    return ((copy & raises) != 0 && (destructor & lowers) != 0) || ((copy & lowers) != 0 && (destructor & raises) != 0);
  };
  if (undoes(NumberUses::kRaisesItsCount, NumberUses::kLowersItsCount)) return Owns::kYes;
  return (copy & NumberUses::kMayName) != 0 || undoes(NumberUses::kRaisesATotal, NumberUses::kLowersATotal)
             ? Owns::kPerhaps
             : Owns::kNo;
}

// Whether a number in an object could be the size of an array that is within it, or that it owns.
bool HasRoom(const ClosurePart& first, std::span<const char> closure, const ClosureNotes& notes) {
  const Range object = {first.object_at, first.object_at + first.object_bytes};
  for (std::uint64_t at = object.begin; at + sizeof(Address) <= object.end; at += sizeof(Address)) {
    if (kProgramHeap.Contains(WordAt(closure, at)) && WordAt(closure, at) != WordAt(notes.moved_from, at)) return true;
  }
  for (const ClosurePart& part : notes.parts.subspan(&first - notes.parts.data())) {
    if (!object.Contains(part.at)) break;
    if (part.count > 1 || part.kind == ClosurePart::kStorage) return true;
  }
  return false;
}

bool IsZeroOrMinusOne(std::span<const char> number) {
  return (number[0] == 0 || number[0] == -1) && std::ranges::count(number, number[0]) == std::ssize(number);
}

}  // namespace

void ClosureNotes::FindUnread() {
  RangeSet bytes(PrivateMemory());
  for (const Range part : std::exchange(filled, {})) bytes.Add(part);
  for (const Range part : std::exchange(read, {})) bytes.Remove(part);
  for (const Range part : bytes.ToVector()) unread.push_back(part);
}

bool ClosureNotes::IsUnread(Range member) const {
  const auto part = std::ranges::upper_bound(unread, member.begin, {}, &Range::end);
  return part != unread.end() && part->begin <= member.begin && member.end <= part->end;
}

CapturedHandles::CapturedHandles(std::span<const char> closure, const ClosureNotes& notes) {
  if (notes.before_move.size() != closure.size() || notes.moved_from.size() != closure.size()) return;
  for (std::span<const ClosurePart> rest = notes.parts; !rest.empty();) {
    const auto next = std::ranges::find_if(rest, [&](const ClosurePart& part) {
      return part.object_at != rest[0].object_at || part.object_bytes != rest[0].object_bytes;
    });
    AddObject({rest.begin(), next}, closure, notes);
    rest = {next, rest.end()};
  }
  if (handles_.empty()) return;
  emptied_.assign(closure.begin(), closure.end());
  for (std::size_t at = 0; at < closure.size(); ++at) {
    if (notes.before_move[at] != notes.moved_from[at]) emptied_[at] = notes.moved_from[at];
  }
}

void CapturedHandles::AddObject(std::span<const ClosurePart> parts, std::span<const char> closure,
                                const ClosureNotes& notes) {
  const Range object = {parts[0].object_at, parts[0].object_at + parts[0].object_bytes};
  if (object.end > closure.size()) return;
  const bool was_copied = !Differ(notes.before_move, notes.moved_from, object);
  if (was_copied && std::ranges::none_of(parts, &ClosurePart::by_copy)) return;
  const auto start = reinterpret_cast<Address>(closure.data());
  const auto is_read = [&](Range member) { return !notes.IsUnread({start + member.begin, start + member.end}); };
  const std::size_t first = handles_.size();
  const bool has_room = std::ranges::any_of(parts, MayName) && HasRoom(parts[0], closure, notes);
  bool has_a_buffer = false, stores_a_handle = false;
  for (const ClosurePart& part : parts) {
    const bool is_storage = part.kind == ClosurePart::kStorage;
    const Owns unless_reset = was_copied ? OwnsIfCopied(part) : OwnsIfKept(part);
    ForEachMember(part, [&](Range member) {
      const std::uint64_t word_at = member.begin / sizeof(Address) * sizeof(Address);
      if (part.kind == ClosurePart::kTag || (is_storage && IsInAString(notes, word_at))) return;
      if (part.kind != ClosurePart::kNumber && kProgramHeap.Contains(WordAt(closure, word_at))) {
        has_a_buffer |= WordAt(closure, word_at) != WordAt(notes.moved_from, word_at);
        return;
      }
      const Owns owns = Differ(notes.before_move, notes.moved_from, member) ? Owns::kYes : unless_reset;
      // A move that resets the size of an empty container leaves it as it was.
      if (owns == Owns::kPerhaps && !was_copied && has_room && IsZeroOrMinusOne(Slice(closure, member))) return;
      if (owns != Owns::kNo && is_read(member)) {
        handles_.push_back({.member = member,
                            .object = object,
                            .is_pointer = part.kind == ClosurePart::kPointer,
                            .names_something = owns == Owns::kYes && !has_room && MayName(part),
                            .is_in_doubt = owns == Owns::kPerhaps});
        stores_a_handle |= is_storage;
      }
    });
  }
  for (Handle& handle : std::span(handles_).subspan(first)) handle.is_count = has_a_buffer;
  if (!stores_a_handle) return;
  // A move leaves the tag of a variant as it was.
  for (const ClosurePart& part : parts) {
    const Range member = {part.at, part.at + part.element_bytes};
    if ((part.kind == ClosurePart::kTag || part.kind == ClosurePart::kNumber) && part.count == 1 && is_read(member))
      handles_.push_back({member, object, /*is_count=*/true});
  }
}

bool CapturedHandles::AnyChanged(std::span<const char> at_fork, std::span<const char> version) const {
  return std::ranges::any_of(handles_, [&](const Handle& handle) { return Differ(at_fork, version, handle.member); });
}

bool CapturedHandles::IsSurelyEmpty(const Handle& handle, std::span<const char> version) const {
  return !handle.is_count && !handle.is_in_doubt && !Differ(emptied_, version, handle.member) &&
         (handle.is_pointer || std::ranges::any_of(Slice(emptied_, handle.member), std::identity()));
}

bool CapturedHandles::Join(std::span<const char> at_fork, std::span<const char> version, bool is_alone) {
  for (std::size_t i = 0; i < handles_.size(); ++i) {
    const Handle& handle = handles_[i];
    if (!Differ(at_fork, version, handle.member)) continue;
    const bool is_empty = IsSurelyEmpty(handle, version);
    if (const auto earlier = changes_.find(i); earlier != changes_.end()) {
      if (handle.names_something || is_empty || earlier->second.is_empty) return false;
      earlier->second.is_the_only_one = false;
    } else {
      const std::span<const char> bytes = Slice(version, is_alone ? handle.object : handle.member);
      changes_[i] = {{bytes.begin(), bytes.end()}, is_alone, is_empty};
    }
  }
  return true;
}

bool CapturedHandles::Apply(std::span<const char> at_fork, std::span<char> closure) const {
  for (const auto& [i, change] : changes_) {
    if (!change.is_the_only_one || handles_[i].is_in_doubt) continue;
    const Range member = handles_[i].member, object = handles_[i].object;
    if (change.is_whole && !Differ(at_fork, closure, object)) {
      std::ranges::copy(change.bytes, &closure[object.begin]);
    } else if (!handles_[i].is_count && !Differ(at_fork, closure, member)) {
      const char* const left = &change.bytes[change.is_whole ? member.begin - object.begin : 0];
      std::memcpy(&closure[member.begin], left, member.size());
    }
  }
  // One that came with a handle or a pointer of its object is in doubt no longer.
  return std::ranges::none_of(changes_, [&](const auto& change) {
    const Handle& handle = handles_[change.first];
    return handle.is_in_doubt && change.second.is_the_only_one && !Differ(at_fork, closure, handle.member);
  });
}

}  // namespace tine::guest
