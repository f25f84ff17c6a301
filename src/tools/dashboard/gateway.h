// How a browser, which has no certificate, reaches the page: through a port on loopback that `tine dashboard` keeps.
#pragma once

#include <atomic>
#include <stop_token>

#include "base/fd.h"
#include "cluster/config/config.h"
#include "tools/dashboard/http.h"

namespace tine {

// Answers only below a secret path, since other users of the host and other sites in the browser can reach the port
// too. The secret is new each time, and is worth nothing once this has gone.
class Gateway {
 public:
  // Port 0 is any free one.
  static Result<Gateway> Open(std::uint16_t port);

  // With the secret.
  const std::string& address() const { return address_; }
  // Calls `handler` from several threads, with what follows the secret.
  Result<> Serve(const HttpHandler& handler, const std::stop_token& stop) const;

 private:
  HttpResponse Admit(std::string_view path, const HttpHandler& handler) const;

  Fd listener_;
  std::string prefix_;
  std::string address_;
};

// Gets pages from a node, with the user's credential. It stays with one for as long as that answers. Thread-safe.
class NodeRelay {
 public:
  explicit NodeRelay(ClientConfig config);

  Result<HttpResponse> Get(std::string_view path);

 private:
  Result<HttpResponse> GetFrom(NodeId node, std::string_view path) const;

  const ClientConfig config_;
  std::vector<NodeId> nodes_;
  std::atomic<std::size_t> current_ = 0;
};

}  // namespace tine
