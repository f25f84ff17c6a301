#include "toolchain/guest/cookie_readers.h"

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <tuple>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/library_objects.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"

extern "C" [[gnu::weak]] std::FILE* __real_fopencookie(void* cookie, const char* mode, cookie_io_functions_t functions);

namespace tine::guest {
namespace {

// On the heap, so it comes with the join of a child that made it.
struct Reader {
  void* cookie;
  cookie_io_functions_t functions;
  bool is_torn = false;  // In the child that made it, whose FILE the join brings too.
};

struct Listing {
  std::uint32_t depth;                  // Of the task that made the FILE, or that last moved its place.
  bool is_torn = false;                 // A join has moved its place since the last seek.
  bool has_no_place_elsewhere = false;  // As a child's first refill has shown.
};

// Only those whose FILE is private. One that a joined child made is merged whole.
constinit Lazy<PrivateMap<Address, Listing>> listings;

Listing* ListingOf(const Reader& reader) {
  const auto found = listings->find(AddressOf(&reader));
  return found == listings->end() ? nullptr : &found->second;
}

// Its size is known only if it is a block of the heap.
std::span<const char> BytesOf(const void* cookie) {
  constexpr std::size_t kUsualBytes = 64, kMostBytes = 1 << 20;
  const Address begin = AddressOf(cookie);
  if (!IsVariable(begin) || !IsVariable(begin + kUsualBytes - 1)) return {};
  const std::size_t block_bytes = AllocatedBytesAt(begin);
  return {static_cast<const char*>(cookie), block_bytes == 0 ? kUsualBytes : std::min(block_bytes, kMostBytes)};
}

bool KeepsAnyOf(Address begin, std::size_t size_bytes) {
  return std::ranges::any_of(task.origin->keep,
                             [&](Range kept) { return kept.begin < begin + size_bytes && begin < kept.end; });
}

// Beyond the first byte of one that is no block of the heap may lie another variable.
bool KeepsPartOf(const void* cookie) {
  return KeepsAnyOf(AddressOf(cookie), std::max<std::size_t>(AllocatedBytesAt(AddressOf(cookie)), 1));
}

// Whether it is an inherited stream to which this task's join would bring a move that is not yet noted.
bool MayTear(const Reader& reader, const Listing* listing) {
  if (listing == nullptr || listing->depth == task.depth) return false;
  return task.origin->keeps_heap || KeepsAnyOf(AddressOf(reader.cookie), BytesOf(reader.cookie).size());
}

void NoteMove(Reader& reader, Listing& listing) {
  listing.depth = task.depth;
  task.moved_readers->insert(AddressOf(&reader));
}

// Makes a call of the program's, and notes whether that changed a byte of the cookie that this task's join will bring.
auto Watching(Reader& reader, auto call) {
  Listing* listing = ListingOf(reader);
  if (!MayTear(reader, listing)) return call();
  const std::span<const char> bytes = BytesOf(reader.cookie);
  const PrivateVector<char> before(bytes.begin(), bytes.end());
  const auto result = call();
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    if (bytes[i] == before[i] || !task.Keeps(AddressOf(&bytes[i]))) continue;
    NoteMove(reader, *listing);
    break;
  }
  return result;
}

auto PrivatePositions() {
  return std::tuple(task.moves_in_inherited_files, DigestOfReadPositions(), library_objects.DigestOfPositions());
}

bool MayHaveWrittenInheritedMemory() {
  if (task.children_forked != 0) return true;
  RangeSet inherited(PrivateMemory());
  for (const Range range : task.origin->keep) inherited.Add(range);
  inherited.Remove(task.heap.slice());
  const Ranges ranges = inherited.ToVector();
  return CallNode(Call::kHasWritten, ArrayOf(ranges)) != 0;
}

// Bytes that came from no private reader came from memory, so the place is in a global or behind a pointer, if
// anywhere.
ssize_t Refill(Reader& reader, char* bytes, std::size_t size) {
  const auto read = [&] { return reader.functions.read(reader.cookie, bytes, size); };
  Listing* listing = ListingOf(reader);
  const bool reads_ahead = size > 1;
  if (!MayTear(reader, listing) || listing->has_no_place_elsewhere || !reads_ahead || !task.origin->keeps_heap)
    return Watching(reader, read);
  const auto before = PrivatePositions();
  const ssize_t result = Watching(reader, read);
  if (result <= 0 || !MayTear(reader, listing)) return result;
  listing->has_no_place_elsewhere = PrivatePositions() != before || !MayHaveWrittenInheritedMemory();
  if (!listing->has_no_place_elsewhere) NoteMove(reader, *listing);
  return result;
}

ssize_t Read(void* self, char* bytes, std::size_t size) {
  Reader& reader = *static_cast<Reader*>(self);
  if (const Listing* listing = ListingOf(reader); reader.is_torn || (listing != nullptr && listing->is_torn)) {
    FailTask(
        "a child read on in a stream from fopencookie, and its join brought its place but not the stream's buffer: "
        "seek before reading again, fork with only(...), or give the child a stream of its own");
  }
  return Refill(reader, bytes, size);
}

ssize_t Write(void* self, const char* bytes, std::size_t size) {
  const Reader& reader = *static_cast<Reader*>(self);
  return reader.functions.write(reader.cookie, bytes, size);
}

int Seek(void* self, off64_t* offset, int whence) {
  Reader& reader = *static_cast<Reader*>(self);
  const int result = Watching(reader, [&] { return reader.functions.seek(reader.cookie, offset, whence); });
  if (result != 0 || whence == SEEK_CUR) return result;
  if (Listing* listing = ListingOf(reader)) listing->is_torn = false;
  if (reader.is_torn) reader.is_torn = false;
  return result;
}

// An inherited stream stays open in the parent.
int Close(void* self) {
  const Reader& reader = *static_cast<Reader*>(self);
  const int result = reader.functions.close == nullptr ? 0 : reader.functions.close(reader.cookie);
  listings->erase(AddressOf(&reader));
  if (task.heap.Owns(AddressOf(self))) std::free(self);
  return result;
}

}  // namespace

PrivateVector<Address> MovedReaders() {
  if (!task.moved_readers.made()) return {};
  return {task.moved_readers->begin(), task.moved_readers->end()};
}

void AdoptMovedReader(Address reader) {
  const auto listed = listings->find(reader);
  Reader* const open = listed == listings->end() ? nullptr : reinterpret_cast<Reader*>(reader);
  if (open != nullptr) listed->second.is_torn = true;
  if (task.is_root()) return;
  if (task.heap.Owns(reader)) {
    if (open != nullptr) open->is_torn = true;
  } else if (task.origin->keeps_heap || (open != nullptr && KeepsPartOf(open->cookie))) {
    task.moved_readers->insert(reader);
  }
}

extern "C" std::FILE* __wrap_fopencookie(void* cookie, const char* mode, cookie_io_functions_t functions) {
  if (functions.read == nullptr) return __real_fopencookie(cookie, mode, functions);
  auto* reader = static_cast<Reader*>(std::malloc(sizeof(Reader)));
  if (reader == nullptr) return nullptr;
  *reader = {cookie, functions};
  std::FILE* file = __real_fopencookie(
      reader, mode,
      {Read, functions.write == nullptr ? nullptr : Write, functions.seek == nullptr ? nullptr : Seek, Close});
  if (file == nullptr) return std::free(reader), nullptr;
  (*listings)[AddressOf(reader)] = {.depth = task.depth};
  return file;
}

}  // namespace tine::guest
