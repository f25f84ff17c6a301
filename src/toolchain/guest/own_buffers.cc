// Built with -fno-access-control: it reads the insides of libstdc++'s streams.
#include "toolchain/guest/own_buffers.h"

#include <array>
#include <ios>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/stream_calls.h"
#include "toolchain/guest/streams.h"

namespace tine::guest {
namespace {

// Those that have taken text since their last sync, whether or not a standard stream had them then. A dead one stays
// listed, which at worst costs its successor a needless sync.
constinit Lazy<PrivateSet<const void*>> unsynced;
constinit const void* last_listed = nullptr;  // An unbuffered one reports every character.
constinit const void* syncing = nullptr;      // The outermost whose sync has not returned.
// The vtables of those whose `sync` the compiler's pass has seen. Any other is prebuilt, and reports no text.
constinit Lazy<PrivateSet<Address>> reporting;

Address VtableOf(const void* buffer) { return *static_cast<const Address*>(buffer); }

// Returns whether it was listed.
bool Unlist(const void* buffer) {
  if (buffer == last_listed) last_listed = nullptr;
  return unsynced.made() && unsynced->erase(buffer) != 0;
}

}  // namespace

void FlushOwnBuffers() {
  constinit static std::array<const char*, std::tuple_size_v<decltype(StandardStreams())>> synced_to{};
  const char** synced = synced_to.data();
  for (const std::ios* stream : StandardStreams()) {
    const char*& position = *synced++;
    std::streambuf* buffer = stream != nullptr && stream->good() ? stream->rdbuf() : nullptr;
    if (buffer == nullptr || LibraryData().Contains(AddressOf(buffer)) || !MayFlush(buffer)) continue;
    if (!Constants().Contains(VtableOf(buffer))) continue;  // Its memory was reused.
    if (buffer == syncing && IsFailing()) continue;
    const bool put_area_grew = buffer->pptr() > buffer->pbase() && buffer->pptr() != position;
    if (!Unlist(buffer) && !put_area_grew && reporting->contains(VtableOf(buffer))) continue;
    buffer->pubsync();
    position = buffer->pptr();
  }
}

// Called by the code that compiler/pass/stream_buffers.h adds.
extern "C" {

void __tine_buffer_putting(const void* /*buffer*/) { EnterStreamCall(); }
void __tine_buffer_left_put(const void* /*buffer*/) { LeaveStreamCall(); }

void __tine_buffer_took_text(const void* buffer) {
  if (buffer == syncing) syncing = nullptr;  // A longjmp may have left its sync.
  if (buffer != last_listed) unsynced->insert(last_listed = buffer);
  LeaveStreamCall();
}

void __tine_buffer_syncing(const void* buffer) {
  reporting->insert(VtableOf(buffer));
  if (syncing == nullptr) syncing = buffer;
  EnterStreamCall();
}

void __tine_buffer_left_sync(const void* buffer) {
  if (buffer == syncing) syncing = nullptr;
  LeaveStreamCall();
}

void __tine_buffer_synced(const void* buffer) {
  Unlist(buffer);
  __tine_buffer_left_sync(buffer);
}

}  // extern "C"
}  // namespace tine::guest
