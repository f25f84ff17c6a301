#include "toolchain/guest/library_objects.h"

#include "toolchain/guest/malloc.h"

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

}  // namespace tine::guest
