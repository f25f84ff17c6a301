#include "tools/client/first_to_answer.h"

#include <poll.h>

#include <algorithm>
#include <memory>

#include "net/socket.h"
#include "net/tls_stream.h"

namespace tine {
namespace {

// Null if that fails at once.
std::unique_ptr<TlsStream> BeginHandshake(const ClientConfig& config, NodeId node) {
  Result<Fd> socket = BeginConnect(config.cluster.address(node));
  if (!socket) return nullptr;
  auto stream = std::make_unique<TlsStream>(*std::move(socket), config.credentials, node);
  return stream->Handshake() ? std::move(stream) : nullptr;
}

}  // namespace

std::optional<std::size_t> FirstToAnswer(const ClientConfig& config, std::span<const NodeId> nodes,
                                         std::chrono::milliseconds stagger, Deadline deadline) {
  constexpr int kRefused = -1;  // `poll` skips it.
  std::vector<std::unique_ptr<TlsStream>> streams;
  std::vector<pollfd> waits;
  while (!Passed(deadline)) {
    if (streams.size() < nodes.size()) {
      const auto& stream = streams.emplace_back(BeginHandshake(config, nodes[streams.size()]));
      waits.push_back({.fd = stream ? stream->socket() : kRefused, .events = POLLOUT});
    }
    if (std::ranges::all_of(waits, [](const pollfd& wait) { return wait.fd == kRefused; })) {
      if (streams.size() == nodes.size()) break;
      continue;
    }
    if (poll(waits.data(), waits.size(), static_cast<int>(stagger.count())) <= 0) continue;
    for (std::size_t i = 0; i < waits.size(); ++i) {
      if (waits[i].revents == POLLOUT) {
        const Result<bool> is_sent = streams[i]->Flush();
        if (!is_sent) waits[i].fd = kRefused;
        if (is_sent.value_or(false)) waits[i].events = POLLIN;
      } else if (waits[i].revents != 0) {
        if (HasBytesWaiting(streams[i]->socket())) return i;
        waits[i].fd = kRefused;
      }
    }
  }
  return std::nullopt;
}

}  // namespace tine
