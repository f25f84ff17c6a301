#include "toolchain/guest/library_objects.h"

#include <algorithm>
#include <span>

#include "toolchain/guest/malloc.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {

constinit LibraryObjects library_objects;

LibraryObjects::Scope::Scope() { ++library_objects.open_scopes_; }
LibraryObjects::Scope::~Scope() { --library_objects.open_scopes_; }

void LibraryObjects::Add(Address object) {
  objects_->insert(object);
  hull_ = {*objects_->begin(), *objects_->rbegin() + 1};
}

void LibraryObjects::Forget(Address object) {
  if (objects_->erase(object) == 0) return;
  hull_ = objects_->empty() ? Range{} : Range{*objects_->begin(), *objects_->rbegin() + 1};
}

void LibraryObjects::RemoveFrom(RangeSet& kept) {
  if (!objects_.made()) return;
  for (const Address object : *objects_) kept.Remove({object, object + AllocatedBytesAt(object)});
}

std::uint64_t LibraryObjects::DigestOfPositions() {
  constexpr std::uint64_t kMostWords = 5;
  std::uint64_t digest = 0;
  if (!objects_.made()) return digest;
  for (const Address object : *objects_) {
    const std::span words(reinterpret_cast<const std::uint64_t*>(object),
                          std::min(kMostWords, AllocatedBytesAt(object) / sizeof digest));
    for (const std::uint64_t word : words) digest = Scramble(digest + word);
  }
  return digest;
}

}  // namespace tine::guest
