#include "toolchain/guest/borrowed_objects.h"

#include <unistd.h>

#include <cstdlib>
#include <ios>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/reseeding.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/wrap.h"

namespace tine::guest {
namespace {

constinit const char* random_state = nullptr;  // The last array that initstate or setstate accepted.
constinit Address random_state_end = 0;

constexpr ClaimKind kRandomArray = {.is_sound = [](Address) { return true; }, .forget = [](Address) {}};

// Only the generator of rand and random is private. The program may have others.
int NoteRandomState(int status, const char* state, const random_data* generator) {
  if (status != 0 || !LibraryData().Contains(AddressOf(generator))) return status;
  random_state = state;
  random_state_end = AddressOf(generator->state + std::max(generator->rand_deg, 1));
  return status;
}

Address VtableAt(Address object) { return *reinterpret_cast<const Address*>(object); }

}  // namespace

BorrowedObjects::BorrowedObjects() {
  for (const std::ios* stream : StandardStreams()) {
    if (stream == nullptr) continue;
    Add(stream->rdbuf(), true, "the buffer that was given to a standard stream's rdbuf()");
    Add(stream->tie(), true, "the stream that was given to a standard stream's tie()");
  }
  Add(random_state, false, "the array that was given to initstate or setstate");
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
    if (borrowed.object >= freed && borrowed.object - freed < AllocatedBytesAt(freed)) FailAsInUse(borrowed);
  }
}

void BorrowedObjects::CheckNoneWasDestroyed() const {
  for (const Borrowed& borrowed : objects_) {
    if (borrowed.vtable != 0 && VtableAt(borrowed.object) != borrowed.vtable) FailAsInUse(borrowed);
  }
}

void BorrowedObjects::FailAsInUse(const Borrowed& borrowed) {
  FailTask(PrivateString("a child destroyed ") + borrowed.description +
           ", which its parent still uses: take it back in the parent before the join, or destroy it there");
}

Address RemoveRandomArray(RangeSet& kept, Claims& claims) {
  const Range array = {AddressOf(random_state), random_state_end};
  return !array.empty() && claims.Add(kRandomArray, array.begin, {&array, 1}, {}, kept) ? array.begin : 0;
}

// What initstate and setstate call: a program may use those two names for something else.
WRAP_IF_LINKED(int, __initstate_r, unsigned seed, char* state, std::size_t size_bytes, random_data* generator) {
  NoteSeedOfRandom(seed, state + sizeof(std::int32_t));  // The first word holds its kind.
  return NoteRandomState(__real___initstate_r(seed, state, size_bytes, generator), state, generator);
}

WRAP_IF_LINKED(int, __setstate_r, char* state, random_data* generator) {
  return NoteRandomState(__real___setstate_r(state, generator), state, generator);
}

}  // namespace tine::guest
