#include "toolchain/guest/closures.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/heap/span.h"
#include "toolchain/guest/malloc.h"

namespace tine::guest {
namespace {

std::span<char> ClosureOf(const Fork& fork) {
  return {reinterpret_cast<char*>(fork.body.unmerged.address), fork.body.unmerged.size};
}

Address WordAt(std::span<const char> bytes, std::size_t offset) {
  Address word = 0;
  std::memcpy(&word, &bytes[offset], sizeof(word));
  return word;
}

bool ChangesAPointerToTheHeap(std::span<const char> before, std::span<const char> after) {
  for (std::size_t offset = 0; offset + sizeof(Address) <= before.size(); offset += sizeof(Address)) {
    const Address was = WordAt(before, offset);
    const Address is = WordAt(after, offset);
    if (was != is && (kProgramHeap.Contains(was) || kProgramHeap.Contains(is))) return true;
  }
  return false;
}

// An empty string or map points into itself.
bool PointsOutOfClosure(const Fork& fork, Address word) {
  return kProgramHeap.Contains(word) && word - fork.body.unmerged.address >= fork.body.unmerged.size;
}

// The nearest object that starts at or below `address`, or nothing if that is over a span away.
Range ObjectBelow(Address address) {
  for (Address start = RoundDown(address, kMinAlignment); address - start < kSpanBytes; start -= kMinAlignment) {
    if (const std::uint64_t size_bytes = AllocatedBytesAt(start)) return {start, start + size_bytes};
  }
  return {};
}

// As an iterator, a view or the end of a vector moves. The end of one object may be the start of the next.
bool MovedWithinOneObject(Address was, Address is) {
  if (!kProgramHeap.Contains(is) || task.heap.Owns(is)) return false;
  if (AllocatedBytesAt(was) != 0 && AllocatedBytesAt(is) != 0) return false;
  const auto [low, high] = std::minmax(was, is);
  const Range object = ObjectBelow(low);
  return object.empty() || high <= object.end;  // No owner points so deep into a large object.
}

bool Holds(const Fork& fork, Range object) {
  const std::uint64_t offset = object.begin - fork.body.unmerged.address;
  return offset < fork.closure_at_fork.size() && object.size() <= fork.closure_at_fork.size() - offset;
}

bool MoveKept(const Fork& fork, std::uint64_t offset, std::uint64_t size_bytes) {
  const std::span<const char> moved_from = fork.closure_notes.moved_from;
  return offset + size_bytes > moved_from.size() ||
         std::memcmp(&moved_from[offset], &fork.closure_at_fork[offset], size_bytes) == 0;
}

// A member can say who owns something only if a move resets it, and the destructor looks at it.
bool MaySayWhoOwns(const Fork& fork, Range member) {
  return !fork.closure_notes.IsUnread(member) &&
         !MoveKept(fork, member.begin - fork.body.unmerged.address, member.size());
}

// Whether this task has shown the destructor a way to another capture, which the compiler knew nothing of.
bool HasLinkedCaptures(const Fork& fork) {
  for (std::size_t at = 0; at + sizeof(Address) <= fork.closure_at_fork.size(); at += sizeof(Address)) {
    const Address place = fork.body.unmerged.address + at, is = WordAt(ClosureOf(fork), at);
    if (is != WordAt(fork.closure_at_fork, at) && Holds(fork, {is, is + 1}) &&
        !fork.closure_notes.IsUnread({place, place + sizeof(Address)}))
      return true;
  }
  return false;
}

// Those of this task's own closure that it has not put back.
PrivateVector<Release> TakenCaptures() {
  const Fork& fork = *task.origin;
  PrivateVector<Release> taken;
  if (!task.moved_captures.made()) return taken;
  for (const auto [begin, end] : *task.moved_captures) {
    if (!Holds(fork, {begin, end})) continue;
    const std::uint64_t offset = begin - fork.body.unmerged.address;
    if (std::memcmp(&fork.closure_at_fork[offset], &ClosureOf(fork)[offset], end - begin) != 0)
      taken.push_back({offset, 0, end - begin});
  }
  return taken;
}

[[noreturn]] void FailTwoOwners() {
  FailTask(
      "two children each took or replaced the same capture of their closure, so both may own it: give each child "
      "its own element, or if it owns nothing, change a local copy");
}

// Fails the task if an earlier child released one of the same words: each may have moved that object to somewhere that
// is merged, and nothing else would show that it has two owners.
void CheckReleases(Fork& fork, std::span<const char> bytes, std::span<const Release> releases) {
  // One child may move a whole capture, and another release a member of it.
  PrivateSet<std::uint64_t> taken;
  for (const Release& release : releases) {
    for (std::uint64_t at = release.offset; at < release.offset + release.moved_bytes; ++at) {
      if (bytes[at] != fork.closure_at_fork[at]) taken.insert(at);
    }
  }
  fork.taken_bytes.merge(taken);  // It leaves those that it has already.
  for (const auto [offset, replacement, moved_bytes] : releases) {
    const auto [earlier, is_first] = fork.closure_releases.emplace(offset, replacement);
    // Two owners could have got the same object only from one place, and would have conflicted there.
    if (taken.empty() && (is_first || (earlier->second == replacement && PointsOutOfClosure(fork, replacement))))
      continue;
    FailTwoOwners();
  }
}

// Children that changed different pointers are combined. Of two that changed the same, it takes the one that may have
// freed what it pointed to, and what the other allocated is lost. If neither version is safe to destroy, the task
// fails.
void AdoptClosure(Fork& fork, std::span<const char> bytes, bool child_freed_memory, std::span<const Release> releases) {
  const std::span<const char> before = fork.closure_at_fork;
  const std::span<char> held = ClosureOf(fork);
  bool overlap = false;
  bool new_releases = false, only_new_releases = false, only_held_releases = false;
  for (std::size_t at = 0; at + sizeof(Address) <= before.size(); at += sizeof(Address)) {
    const Address was = WordAt(before, at), in_held = WordAt(held, at), in_new = WordAt(bytes, at);
    const bool is_pointer =
        kProgramHeap.Contains(was) || kProgramHeap.Contains(in_held) || kProgramHeap.Contains(in_new);
    overlap |= is_pointer && in_held != was && in_new != was;
    if (!PointsOutOfClosure(fork, was)) continue;
    new_releases |= in_new != was;
    only_new_releases |= in_new != was && in_held == was;
    only_held_releases |= in_held != was && in_new == was;
  }
  const int claim = 1 + 2 * new_releases + child_freed_memory;
  if (!overlap) {
    for (std::size_t at = 0; at < before.size(); at += sizeof(Address)) {
      const std::size_t size = std::min(sizeof(Address), before.size() - at);
      if (std::memcmp(&held[at], &before[at], size) == 0) std::memcpy(&held[at], &bytes[at], size);
    }
    // Two captures may share a word.
    for (const Release& release : releases)
      std::memcpy(&held[release.offset], &bytes[release.offset], release.moved_bytes);
  } else if (only_new_releases && only_held_releases) {
    FailTask("two children changed what their closure owns in ways that cannot be combined: mark the lambda mutable");
  } else if (only_new_releases || (!only_held_releases && claim > fork.closure_claim)) {
    std::ranges::copy(bytes, held.begin());
  }
  fork.closure_claim = std::max(fork.closure_claim, claim);
}

}  // namespace

void NoteMovedFrom(Range object) {
  for (const Fork* fork = task.origin; fork != nullptr; fork = fork->above) {
    if (Holds(*fork, object)) {
      Address& end = (*task.moved_captures)[object.begin];
      end = std::max(end, object.end);
    }
  }
}

PrivateVector<Range> MovedCaptures() {
  PrivateVector<Range> captures;
  if (!task.origin->keeps_heap || !task.moved_captures.made()) return captures;
  for (const auto [begin, end] : *task.moved_captures) captures.push_back({begin, end});
  return captures;
}

// These are called by the code that compiler/pass/library_reports.h and captures.h add.
extern "C" void __tine_moved_from(Address object, std::uint64_t size_bytes) {
  NoteMovedFrom({object, object + size_bytes});
}

extern "C" void __tine_released(Address begin, std::uint64_t size_bytes) {
  const Range member = {begin, begin + size_bytes};
  for (const Fork* fork = task.origin; fork != nullptr; fork = fork->above) {
    if (Holds(*fork, member) && MaySayWhoOwns(*fork, member)) return NoteMovedFrom(member);
  }
}

// An optional that was empty at the fork holds only what this task put there.
extern "C" void __tine_emptied(Address begin, std::uint64_t value_bytes) {
  const Address flag = begin + value_bytes;
  for (const Fork* fork = task.origin; fork != nullptr; fork = fork->above) {
    if (Holds(*fork, {begin, flag + 1}) && fork->closure_at_fork[flag - fork->body.unmerged.address] != 0)
      return NoteMovedFrom({begin, flag + 1});
  }
}

extern "C" void __tine_closure_moving(const char* source, std::uint64_t size_bytes) {
  task.closure_notes->source = reinterpret_cast<Address>(source);
  task.closure_notes->before_move.assign(source, source + size_bytes);
}

extern "C" void __tine_closure_members(const abi::ClosurePart* parts, std::uint64_t count) {
  task.closure_notes->parts = {parts, count};
}

extern "C" void __tine_closure_moved(const char* source, std::uint64_t size_bytes) {
  task.closure_notes->moved_from.assign(source, source + size_bytes);
}

// A function whose file has exported nothing may read all of its object.
extern "C" void __tine_closure_uses(Address object, std::uint64_t size_bytes, const void* function,
                                    const abi::ByteUses* uses) {
  ClosureNotes& notes = *task.closure_notes;
  if (uses == nullptr || uses->function != function) return notes.read.push_back({object, object + size_bytes});
  for (const abi::ByteUse use : std::span(reinterpret_cast<const abi::ByteUse*>(uses + 1), uses->count)) {
    (use.kind == abi::ByteUse::kFilled ? notes.filled : notes.read)
        .push_back({object + use.at, object + use.at + use.size_bytes});
  }
}

ClosureNotes TakeClosureNotes() {
  return task.closure_notes.made() ? std::exchange(*task.closure_notes, {}) : ClosureNotes();
}

void RememberClosure(Fork& fork, ClosureNotes notes) {
  fork.above = task.origin;
  if (!fork.keeps_heap || fork.body.destroy == nullptr) return;
  const std::span<const char> closure = ClosureOf(fork);
  fork.closure_at_fork.assign(closure.begin(), closure.end());
  notes.FindUnread();
  fork.handles = CapturedHandles(closure, notes);
  notes.before_move = PrivateVector<char>();
  fork.closure_notes = std::move(notes);
}

void RestorePlainCaptures() {
  const Fork& fork = *task.origin;
  if (HasLinkedCaptures(fork)) return;
  for (const Range unread : fork.closure_notes.unread) {
    for (Address at = unread.begin; Holds(fork, unread) && at < unread.end; at = RoundUp(at + 1, sizeof(Address))) {
      const std::uint64_t offset = at - fork.body.unmerged.address;
      const std::uint64_t size_bytes = std::min(unread.end, RoundUp(at + 1, sizeof(Address))) - at;
      char* const now = &ClosureOf(fork)[offset];
      if (std::memcmp(now, &fork.closure_at_fork[offset], size_bytes) != 0 && MoveKept(fork, offset, size_bytes)) {
        std::memcpy(now, &fork.closure_at_fork[offset], size_bytes);
      }
    }
  }
}

std::span<const char> ChangedClosure() {
  const std::span<const char> before = task.origin->closure_at_fork;
  const std::span<const char> after = ClosureOf(*task.origin);
  if (before.empty() || std::ranges::equal(before, after)) return {};
  // A counter or a random engine may change in every child, and the closure still owns what it did.
  const bool may_own_other = task.freed_inherited.made() || ChangesAPointerToTheHeap(before, after) ||
                             !TakenCaptures().empty() || task.origin->handles.AnyChanged(before, after);
  return may_own_other ? after : std::span<const char>();
}

PrivateVector<Release> ReleasesOfClosure() {
  const Fork& fork = *task.origin;
  PrivateVector<Release> releases;
  for (std::size_t at = 0; at + sizeof(Address) <= fork.closure_at_fork.size(); at += sizeof(Address)) {
    const Address was = WordAt(fork.closure_at_fork, at), is = WordAt(ClosureOf(fork), at);
    if (was != is && PointsOutOfClosure(fork, was) && !MovedWithinOneObject(was, is)) releases.push_back({at, is});
  }
  for (const Release& taken : TakenCaptures()) {
    if (std::ranges::find(releases, taken.offset, &Release::offset) == releases.end()) releases.push_back(taken);
  }
  return releases;
}

void JoinClosure(Fork& fork, std::span<const char> bytes, bool child_freed_memory, std::span<const Release> releases) {
  const bool only_handles =
      !child_freed_memory && releases.empty() && !ChangesAPointerToTheHeap(fork.closure_at_fork, bytes);
  if (!fork.handles.Join(fork.closure_at_fork, bytes, only_handles)) FailTwoOwners();
  if (only_handles) return;
  CheckReleases(fork, bytes, releases);
  AdoptClosure(fork, bytes, child_freed_memory, releases);
}

void SettleClosure(const Fork& fork) {
  if (fork.handles.Apply(fork.closure_at_fork, ClosureOf(fork))) return;
  FailTask(
      "a child changed a member of a captured object, and nothing shows whether that member owns something: change a "
      "local copy of the object, or give its class a move constructor that resets each member that does");
}

}  // namespace tine::guest
