#include "toolchain/guest/cookie_streams.h"

#include <algorithm>
#include <cstdlib>
#include <string_view>

#include "toolchain/guest/file_moves.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/library_objects.h"
#include "toolchain/guest/stream_calls.h"
#include "toolchain/guest/task.h"

// What fmemopen calls. fopencookie is another name for it.
extern "C" [[gnu::weak]] std::FILE* __real__IO_fopencookie(void* cookie, const char* mode,
                                                           cookie_io_functions_t functions);

namespace tine::guest {
namespace {

// It is as private as its FILE, and comes with that in the join of a child that made it.
struct CookieStream {
  void* cookie;
  cookie_io_functions_t functions;
  bool is_of_memory;
  bool has_position = true;
  std::FILE* file = nullptr;
};

// Those whose FILE is private. One that a joined child made is ordinary memory, and cannot be torn.
constinit Lazy<PrivateMap<CookieStream*, Moment>> streams;

// What an only(...) between this task and the stream's maker keeps, as it was before a call of the stream's functions.
struct KeptBytes {
  const Fork* fork;
  std::span<const char> place;
  PrivateVector<char> before;
  bool has_more_of_cookie;  // Than `place`.
};

PrivateVector<KeptBytes> CopyKeptBytes(const CookieStream& stream, Moment opened) {
  constexpr std::uint64_t kMostBytesOfAPlace = abi::kBlockBytes;
  const Address cookie = AddressOf(stream.cookie);
  PrivateVector<KeptBytes> all;
  for (const Fork* fork = task.origin; fork != nullptr && opened < fork->moment; fork = fork->above) {
    if (fork->keeps_heap) continue;
    for (const Range kept : fork->keep) {
      const Address begin = kept.Contains(cookie) && kept.size() > kMostBytesOfAPlace ? cookie : kept.begin;
      const std::span place(reinterpret_cast<const char*>(begin), std::min(kept.end - begin, kMostBytesOfAPlace));
      all.push_back(
          {fork, place, {place.begin(), place.end()}, kept.Contains(cookie) && kept.end - begin > place.size()});
    }
  }
  return all;
}

// Makes a call that moves the stream. An only(...) that keeps a byte which the call changes has named part of the
// reader, so the move passes that fork too.
auto Move(CookieStream& stream, auto call) {
  const auto listed = streams->find(&stream);
  if (listed == streams->end()) return call();
  const Moment opened = listed->second;
  const PrivateVector<KeptBytes> kept =
      stream.is_of_memory ? PrivateVector<KeptBytes>() : CopyKeptBytes(stream, opened);
  const auto result = call();
  PrivateVector<const Fork*> keeping_part;
  for (const KeptBytes& bytes : kept) {
    if (bytes.has_more_of_cookie || !std::ranges::equal(bytes.place, bytes.before)) keeping_part.push_back(bytes.fork);
  }
  NoteMove(opened, keeping_part);
  return result;
}

void CheckHasPosition(const CookieStream& stream) {
  if (!stream.has_position)
    FailWithoutPosition(stream.is_of_memory ? "a stream from fmemopen" : "a stream from fopencookie");
}

ssize_t Read(void* self, char* bytes, std::size_t size) {
  auto& stream = *static_cast<CookieStream*>(self);
  CheckHasPosition(stream);
  return Move(stream, [&] { return stream.functions.read(stream.cookie, bytes, size); });
}

struct StreamCall {
  StreamCall() { EnterStreamCall(); }
  ~StreamCall() { LeaveStreamCall(); }
};

ssize_t Write(void* self, const char* bytes, std::size_t size) {
  const StreamCall call;
  auto& stream = *static_cast<CookieStream*>(self);
  CheckHasPosition(stream);
  return Move(stream, [&] { return stream.functions.write(stream.cookie, bytes, size); });
}

int Seek(void* self, off64_t* offset, int whence) {
  auto& stream = *static_cast<CookieStream*>(self);
  const auto seek = [&] { return stream.functions.seek(stream.cookie, offset, whence); };
  if (whence == SEEK_CUR) {
    CheckHasPosition(stream);
    return *offset == 0 ? seek() : Move(stream, seek);
  }
  const int result = Move(stream, seek);
  if (result == 0 && !stream.has_position) stream.has_position = true;
  return result;
}

// An inherited stream stays open in the parent, though its cookie may be gone.
int Close(void* self) {
  auto& stream = *static_cast<CookieStream*>(self);
  const auto close = [&] { return stream.functions.close == nullptr ? 0 : stream.functions.close(stream.cookie); };
  const int result = stream.is_of_memory || stream.functions.close == nullptr ? close() : Move(stream, close);
  streams->erase(&stream);
  std::free(&stream);
  return result;
}

std::FILE* Open(const CookieStream& wanted, const char* mode) {
  const cookie_io_functions_t& given = wanted.functions;
  // A logger has no position to lose, and no way to seek.
  const bool only_writes = *mode != 'r' && !std::string_view(mode).contains('+');
  const bool is_logger = !wanted.is_of_memory && (given.read == nullptr || only_writes);
  CookieStream* stream = [] {
    const LibraryObjects::Scope scope;
    return static_cast<CookieStream*>(std::malloc(sizeof(CookieStream)));
  }();
  if (stream == nullptr) return nullptr;
  *stream = wanted;
  stream->file =
      __real__IO_fopencookie(stream, mode,
                             {given.read == nullptr ? nullptr : Read, given.write == nullptr ? nullptr : Write,
                              given.seek == nullptr ? nullptr : Seek, Close});
  if (stream->file == nullptr) return std::free(stream), nullptr;
  if (!is_logger) (*streams)[stream] = NextMoment();
  return stream->file;
}

}  // namespace

Moment CookieStreamOpened(const std::FILE* file) {
  if (!streams.made()) return {};
  const auto found = std::ranges::find(*streams, file, [](const auto& entry) { return entry.first->file; });
  return found == streams->end() ? Moment{} : found->second;
}

void LoseCookiePosition(Moment opened) {
  if (!streams.made()) return;
  for (const auto& [stream, moment] : *streams) {
    if (moment == opened) stream->has_position = false;
  }
}

extern "C" {

std::FILE* __wrap_fopencookie(void* cookie, const char* mode, cookie_io_functions_t functions) {
  return Open({.cookie = cookie, .functions = functions, .is_of_memory = false}, mode);
}

std::FILE* __wrap__IO_fopencookie(void* cookie, const char* mode, cookie_io_functions_t functions) {
  return Open({.cookie = cookie, .functions = functions, .is_of_memory = true}, mode);
}

}  // extern "C"
}  // namespace tine::guest
