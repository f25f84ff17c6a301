#include "guest/borrowed_objects.h"

#include <unistd.h>

#include <ios>

#include "guest/exit.h"
#include "guest/gate.h"
#include "guest/image.h"
#include "guest/malloc.h"
#include "guest/streams.h"

namespace tine::guest {
namespace {

Address VtableAt(Address object) { return *reinterpret_cast<const Address*>(object); }

}  // namespace

BorrowedObjects::BorrowedObjects() {
  for (const std::ios* stream : StandardStreams()) {
    if (stream == nullptr) continue;
    Add(stream->rdbuf(), true, "the buffer that was given to a standard stream's rdbuf()");
    Add(stream->tie(), true, "the stream that was given to a standard stream's tie()");
  }
  Add(environ, false, "the list that environ points to");
  for (char** variable = environ; variable != nullptr && *variable != nullptr; ++variable) {
    Add(*variable, false, "a string that was given to putenv");
  }
}

void BorrowedObjects::Add(const void* object, bool has_vtable, const char* description) {
  const Address address = AddressOf(object);
  if (address == 0 || LibraryData().Contains(address)) return;
  objects_.push_back({address, has_vtable ? VtableAt(address) : 0, description});
}

void BorrowedObjects::CheckNotIn(Address freed) const {
  for (const Borrowed& borrowed : objects_) {
    if (borrowed.object >= freed && borrowed.object - freed < AllocatedBytesAt(freed)) Fail(borrowed);
  }
}

void BorrowedObjects::CheckNoneWasDestroyed() const {
  for (const Borrowed& borrowed : objects_) {
    if (borrowed.vtable != 0 && VtableAt(borrowed.object) != borrowed.vtable) Fail(borrowed);
  }
}

void BorrowedObjects::Fail(const Borrowed& borrowed) {
  FailTask(PrivateString("a child destroyed ") + borrowed.description +
           ", which its parent still uses: take it back in the parent before the join, or destroy it there");
}

}  // namespace tine::guest
