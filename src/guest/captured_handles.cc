#include "guest/captured_handles.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <utility>

#include "guest/heap/range_set.h"

namespace tine::guest {
namespace {

using abi::Address;
using abi::ClosurePart;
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
  if (was_copied && std::ranges::none_of(parts, &ClosurePart::counted)) return;
  const auto start = reinterpret_cast<Address>(closure.data());
  const auto is_read = [&](Range member) { return !notes.IsUnread({start + member.begin, start + member.end}); };
  const std::size_t first = handles_.size();
  bool has_a_buffer = false, stores_a_handle = false;
  for (const ClosurePart& part : parts) {
    const bool is_storage = part.kind == ClosurePart::kStorage;
    ForEachMember(part, [&](Range member) {
      const std::uint64_t word_at = member.begin / sizeof(Address) * sizeof(Address);
      if (part.kind == ClosurePart::kTag || (is_storage && IsInAString(notes, word_at))) return;
      if (part.kind != ClosurePart::kNumber && kProgramHeap.Contains(WordAt(closure, word_at))) {
        has_a_buffer |= WordAt(closure, word_at) != WordAt(notes.moved_from, word_at);
      } else if ((was_copied ? part.counted != nullptr : Differ(notes.before_move, notes.moved_from, member)) &&
                 is_read(member)) {
        handles_.push_back({.member = member, .object = object, .is_pointer = part.kind == ClosurePart::kPointer});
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
  return !handle.is_count && !Differ(emptied_, version, handle.member) &&
         (handle.is_pointer || std::ranges::any_of(Slice(emptied_, handle.member), std::identity()));
}

bool CapturedHandles::Join(std::span<const char> at_fork, std::span<const char> version, bool is_alone) {
  for (std::size_t i = 0; i < handles_.size(); ++i) {
    const Handle& handle = handles_[i];
    if (!Differ(at_fork, version, handle.member)) continue;
    const bool is_empty = IsSurelyEmpty(handle, version);
    if (const auto earlier = changes_.find(i); earlier != changes_.end()) {
      if (is_empty || earlier->second.is_empty) return false;
      earlier->second.is_the_only_one = false;
    } else {
      const std::span<const char> bytes = Slice(version, is_alone ? handle.object : handle.member);
      changes_[i] = {{bytes.begin(), bytes.end()}, is_alone, is_empty};
    }
  }
  return true;
}

void CapturedHandles::Apply(std::span<const char> at_fork, std::span<char> closure) const {
  for (const auto& [i, change] : changes_) {
    if (!change.is_the_only_one) continue;
    const auto [member, object, is_count, is_pointer] = handles_[i];
    if (change.is_whole && !Differ(at_fork, closure, object)) {
      std::ranges::copy(change.bytes, &closure[object.begin]);
    } else if (!is_count && !Differ(at_fork, closure, member)) {
      const char* const left = &change.bytes[change.is_whole ? member.begin - object.begin : 0];
      std::memcpy(&closure[member.begin], left, member.size());
    }
  }
}

}  // namespace tine::guest
