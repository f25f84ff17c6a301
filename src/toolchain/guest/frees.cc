#include "toolchain/guest/frees.h"

#include <algorithm>
#include <utility>

#include "toolchain/guest/freed_places.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

constexpr std::size_t kMostUnsent = 1 << 16;
constexpr std::size_t kMostListedWindows = 1 << 15;

bool IsShared(Range bytes) {
  if (task.heap.Owns(bytes.begin)) return task.heap.has_children() && !task.heap.space().IsUnseen(bytes);
  if (!task.heap.has_children() && (task.is_root() || !task.Keeps(bytes))) return false;
  return IsVariable(bytes.begin) && IsVariable(bytes.end - 1);
}

// Notes the block. It may say no of one that it has seen.
bool IsRepeated(Range block) {
  constexpr std::uint64_t kWindowBytes = 8 * Frees::Starts().size();
  if (block.begin % 8 != 0 || block.size() >= kWindowBytes) return false;
  Frees& frees = *task.frees;
  if (std::exchange(frees.children_forked, task.children_forked) != task.children_forked ||
      frees.listed.size() == kMostListedWindows) {
    frees.listed = decltype(frees.listed)(PrivateMemory());
  }
  auto bit = frees.listed[RoundDown(block.begin, kWindowBytes) + block.size()][block.begin % kWindowBytes / 8];
  const bool was_listed = bit;
  bit = true;
  return was_listed;
}

}  // namespace

// See abi::kFreedSymbol.
extern "C" [[gnu::noinline]] void __tine_freed(Address begin, Address end) {
  task.frees->unsent.push_back({begin, end});
  if (task.frees->unsent.size() == kMostUnsent) SendFrees();
}

void NoteFreed(Range bytes) {
  if (bytes.empty() || !IsShared(bytes) || (task.heap.has_children() && IsRepeated(bytes))) return;
  __tine_freed(bytes.begin, bytes.end);
}

void SendFrees() {
  if (!task.frees.made() || task.frees->unsent.empty()) return;
  PrivateVector<Range>& blocks = task.frees->unsent;
  // The node joins neighbours faster in order. And a block then follows the part of it that moved, so reports name it.
  std::ranges::sort(blocks, {}, [](Range block) { return std::pair(block.end, ~block.begin); });
  CallNode(Call::kFree, ArrayOf(blocks));
  blocks.clear();
}

// Called by the code that compiler/pass/library_reports.h adds. No free comes for a part of an arena, or for a string's
// own room.
extern "C" void __tine_moving_buffer(const void* buffer, std::size_t moved_bytes) {
  // An allocator may have pointers of another kind, which the pass misreads.
  if (moved_bytes >= kProgramHeap.size()) return;
  const Range moved = {AddressOf(buffer), AddressOf(buffer) + moved_bytes};
  NoteLossOfOwnPlaces(moved);
  NoteFreed(moved);
}

}  // namespace tine::guest
