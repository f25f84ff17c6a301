// How the requests of catalog/messages.h travel.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/error_code.h"
#include "cluster/catalog/messages.h"

namespace tine {

inline constexpr std::uint8_t kCatalogProtocol = 5;

// For a PeerRequest or a UserRequest.
Bytes EncodeRequest(const auto& request) { return Encode(kCatalogProtocol, request); }

template <class AnyRequest>
Result<AnyRequest> DecodeRequest(ByteView bytes, std::size_t most_element_bytes = 64 << 20) {
  if (bytes.empty() || bytes[0] != kCatalogProtocol) {
    return Fail(ErrorKind::kBadInput, "the node speaks another protocol; use one version of Tine everywhere");
  }
  if (std::size_t index = 0; Decoder(bytes.subspan(1)).Get(index) && index >= std::variant_size_v<AnyRequest>) {
    return Fail(ErrorKind::kBadInput, ErrorCode::kUnknownRequest,
                "the node is of an earlier release, which has no such request; upgrade it");
  }
  return Decode<AnyRequest>(bytes.subspan(1), "request", most_element_bytes);
}

// A reply is a variant<T, Error>, so an error has the same bytes whatever was asked.
inline Bytes EncodeError(const Error& error) { return Encode(1U, error); }

template <class T>
Bytes EncodeReply(const Result<T>& reply) {
  return reply ? Encode(0U, *reply) : EncodeError(reply.error());
}

template <class T>
Result<T> DecodeReply(ByteView bytes) {
  auto reply = TRY(Decode<std::variant<T, Error>>(bytes, "reply"));
  if (reply.index() == 1) return std::unexpected(std::get<1>(std::move(reply)));
  return std::get<0>(std::move(reply));
}

// Answers a request. To be called at most once, at any time, from any thread.
template <class Request>
using Respond = std::function<void(Result<typename Request::Reply>)>;

// Takes requests to nodes and waits for the replies: directly for a node, and through a Relay for a client.
class Courier {
 public:
  virtual ~Courier() = default;

  // Another like this one, for another thread.
  virtual std::unique_ptr<Courier> Clone() const = 0;

  // The replies, in the order of `nodes`.
  template <class Request>
  std::vector<Result<typename Request::Reply>> AskAll(std::span<const NodeId> nodes, Request request) {
    std::vector<Result<typename Request::Reply>> replies;
    if (nodes.empty()) return replies;
    for (const Bytes& reply : Exchange(nodes, std::move(request))) {
      replies.push_back(DecodeReply<typename Request::Reply>(reply));
    }
    return replies;
  }

  template <class Request>
  Result<typename Request::Reply> Ask(NodeId node, Request request) {
    return std::move(AskAll(std::span(&node, 1), std::move(request)).front());
  }

  // For a holder that did not answer: asks it through a node that reaches both. The last resort, since it takes a
  // while.
  virtual Result<GetBlobs::Reply> AskAcrossCut(NodeId holder, GetBlobs /*request*/) {
    return Fail(ErrorKind::kUnavailable, "{} does not answer", ToString(holder));
  }

 private:
  // One encoded reply for each node. For one that gave none, an encoded error.
  virtual std::vector<Bytes> Exchange(std::span<const NodeId> nodes, PeerRequest request) = 0;
};

// Adds to `failures` those of `nodes` whose reply is an error.
template <class T>
void NoteFailures(std::span<const NodeId> nodes, const std::vector<Result<T>>& replies, Failures& failures) {
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (!replies[i]) failures.emplace(nodes[i], replies[i].error());
  }
}

}  // namespace tine
