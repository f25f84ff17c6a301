#include "toolchain/guest/claims.h"

#include "toolchain/guest/gate.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

std::span<const char> BytesIn(Range range) { return {reinterpret_cast<const char*>(range.begin), range.size()}; }

bool WasUsed(Address handle) { return task.used_handles.made() && task.used_handles->contains(handle); }

}  // namespace

bool Claims::Add(const ClaimKind& kind, Address object, std::span<const Range> parts, std::span<const Address> handles,
                 RangeSet& kept) {
  for (const Range part : parts) {
    if (std::ranges::any_of(named_, [&](Range place) { return place.begin < part.end && part.begin < place.end; })) {
      return false;
    }
  }
  Claim claim = {.kind = &kind, .object = object, .handles = {handles.begin(), handles.end()}};
  for (const Range part : parts) {
    if (part.empty()) continue;
    for (const Range piece : kept.Within(part)) claim.parts.push_back(piece);
    kept.Remove(part);
  }
  if (!claim.parts.empty()) claims_.push_back(std::move(claim));
  return true;
}

Ranges Claims::Close(const RangeSet& kept) {
  if (claims_.empty()) return kept.ToVector();
  RangeSet watched(PrivateMemory());
  for (const Range range : kept.by_address()) watched.Add(range);
  for (Claim& claim : claims_) {
    handles_.insert(handles_.end(), claim.handles.begin(), claim.handles.end());
    for (const Range part : claim.parts) {
      watched.Add(part);
      claim.at_fork.insert(claim.at_fork.end(), BytesIn(part).begin(), BytesIn(part).end());
    }
  }
  std::ranges::sort(handles_);
  return watched.ToVector();
}

bool Claims::IsRefuted(const Claim& claim) {
  std::span<const char> before = claim.at_fork;
  const bool unchanged = std::ranges::all_of(claim.parts, [&](Range part) {
    return std::ranges::equal(BytesIn(part), std::exchange(before, before.subspan(part.size())).first(part.size()));
  });
  if (unchanged) return false;
  if (!claim.kind->is_sound(claim.object)) return true;
  return std::ranges::none_of(claim.handles, WasUsed) && CallNode(Call::kHasStored, ArrayOf(claim.parts)) != 0;
}

Ranges Claims::Settle() const {
  Ranges upheld(PrivateMemory());
  for (const Claim& claim : claims_) {
    if (IsRefuted(claim)) {
      claim.kind->forget(claim.object);
    } else {
      upheld.insert(upheld.end(), claim.parts.begin(), claim.parts.end());
    }
  }
  return upheld;
}

void NoteLibraryUse(Address handle) {
  if (!task.is_root() && task.origin->claims.HasHandle(handle)) task.used_handles->insert(handle);
}

// Called by the code that compiler/pass/library_reports.h adds.
extern "C" void __tine_library_used(const void* object) { NoteLibraryUse(AddressOf(object)); }

}  // namespace tine::guest
