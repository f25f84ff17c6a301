#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "net/event_loop.h"
#include "net/frame.h"
#include "net/tls_stream.h"
#include "net/tls_transport.h"

namespace tine {

struct Connection {
  std::unique_ptr<TlsStream> stream;
  Channel channel;  // The one for which it was made.
  bool is_http;     // Then nothing has been read or written, and there were no hellos.
};

// Takes a new socket through TLS and the exchange of hellos, on `loop`. The side that dialled names its `channel`.
// Calls `done` once, there; with an error after `options.silent_beats` at the latest. A peer for which `bans` is true
// is told so. A node's own handshake then fails with kAbort. With `on_silence`, that is called in place of giving up,
// for as long as TransportOptions::IsWorthKeeping.
void Handshake(EventLoop& loop, const TransportOptions& options, std::unique_ptr<TlsStream> stream,
               std::optional<Channel> channel, std::function<bool(const TlsStream&)> bans,
               std::function<void(Result<Connection>)> done, std::function<void()> on_silence = {});

}  // namespace tine
