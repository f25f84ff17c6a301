#include "tools/dashboard/gateway.h"

#include <netinet/in.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <poll.h>

#include <random>

#include "base/check.h"
#include "base/hash.h"
#include "base/worker_pool.h"
#include "net/socket.h"
#include "tools/report/xml_text.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kThreads = 32;
constexpr std::size_t kMostQueued = 256;
constexpr std::chrono::milliseconds kBrowserPatience = 3s;
constexpr std::chrono::milliseconds kStopDelay = 200ms;
constexpr auto kConnectTime = 2s;
constexpr auto kAnswerTime = 20s;
constexpr auto kSweepTime = 30s;

Result<> Await(const Fd& socket, short events, std::chrono::milliseconds patience) {
  pollfd wanted{.fd = socket.get(), .events = events};
  if (poll(&wanted, 1, static_cast<int>(patience.count())) <= 0) {
    return Fail(ErrorKind::kUnavailable, "no answer in time");
  }
  return {};
}

HttpStream AsHttpStream(const Fd& socket) {
  const auto read = [&socket](MutableByteView into) -> Result<std::size_t> {
    TRY(Await(socket, POLLIN, kBrowserPatience));
    const ssize_t size = recv(socket.get(), into.data(), into.size(), 0);
    if (size <= 0) return Fail(ErrorKind::kUnavailable, "the connection was closed");
    return size;
  };
  const auto write = [&socket](ByteView bytes) -> Result<> {
    while (!bytes.empty()) {
      TRY(Await(socket, POLLOUT, kBrowserPatience));
      const ssize_t size = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (size < 0) return FailWithErrno("cannot answer");
      bytes = bytes.subspan(size);
    }
    return {};
  };
  return {read, write};
}

// In an outage, a page that loads itself again stands in for the real one. A Refresh header would not do, since for an
// address such as /#runs it only scrolls.
HttpResponse WithRetry(std::string_view path, const HttpHandler& handler) {
  constexpr unsigned kUnavailable = 503;
  if (path == "/retry.js") {
    return {.content_type = "text/javascript", .body = "setTimeout(() => location.reload(), 2000);\n"};
  }
  HttpResponse response = handler(path);
  if (path != "/" || response.status != kUnavailable) return response;
  response.content_type = "text/html; charset=utf-8";
  response.body = fmt::format(R"(<!DOCTYPE html><title>Tine</title><script src="retry.js"></script><pre>{}</pre>)",
                              XmlText(response.body));
  return response;
}

std::string NewSecret() {
  Bytes random(32);
  CHECK(RAND_bytes(random.data(), static_cast<int>(random.size())) == 1);
  return HashBytes(random).Hex().substr(0, 32);
}

}  // namespace

Result<Gateway> Gateway::Open(std::uint16_t port) {
  Gateway gateway;
  gateway.listener_ = TRY(ListenOn({"127.0.0.1", port}));
  sockaddr_in bound{};
  socklen_t size = sizeof bound;
  CHECK(getsockname(gateway.listener_.get(), reinterpret_cast<sockaddr*>(&bound), &size) == 0);
  gateway.prefix_ = "/" + NewSecret();
  gateway.address_ = fmt::format("http://127.0.0.1:{}{}/", ntohs(bound.sin_port), gateway.prefix_);
  return gateway;
}

Result<> Gateway::Serve(const HttpHandler& handler, const std::stop_token& stop) const {
  WorkerPool workers(kThreads, kMostQueued);
  while (!stop.stop_requested()) {
    if (!Await(listener_, POLLIN, kStopDelay)) continue;
    const auto socket = std::make_shared<const Fd>(TRY(Accept(listener_)));
    if (!*socket) continue;
    workers.Post([this, socket, &handler] {
      std::ignore = ServeHttp(AsHttpStream(*socket), [&](std::string_view path) { return Admit(path, handler); });
    });
  }
  return {};
}

HttpResponse Gateway::Admit(std::string_view path, const HttpHandler& handler) const {
  if (path.size() > prefix_.size() && CRYPTO_memcmp(path.data(), prefix_.data(), prefix_.size()) == 0) {
    return WithRetry(path.substr(prefix_.size()), handler);
  }
  return {.status = 403, .body = "Open the whole address that `tine dashboard` printed.\n"};
}

NodeRelay::NodeRelay(ClientConfig config) : config_(std::move(config)), nodes_(config_.cluster.AllNodes()) {
  std::ranges::shuffle(nodes_, std::minstd_rand(std::random_device()()));
}

Result<HttpResponse> NodeRelay::Get(std::string_view path) {
  const Deadline end = After(kSweepTime);
  std::optional<HttpResponse> refusal;  // It says more than another node's silence does.
  for (std::size_t turn = current_, left = nodes_.size();; current_ = ++turn) {
    Result<HttpResponse> response = GetFrom(nodes_[turn % nodes_.size()], path);
    // A node that is cut off from the rest still answers, but cannot help.
    const bool another_might = response ? response->status == 503 && !std::exchange(refusal, *response)
                                        : response.error().kind == ErrorKind::kUnavailable;
    if (!another_might) return response;
    if (--left == 0 || Passed(end)) return refusal ? *refusal : response;
  }
}

Result<HttpResponse> NodeRelay::GetFrom(NodeId node, std::string_view path) const {
  const auto stream = TRY(BlockingStream::Dial(node, config_.cluster.address(node), config_.credentials));
  stream->Limit(After(kConnectTime), kConnectTime);
  TRY(stream->Handshake());
  stream->Limit(Deadline::max(), kAnswerTime);
  return HttpGet(AsHttpStream(*stream), path);
}

}  // namespace tine
