#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <stop_token>

#include "cluster/etcd/member_stream.h"
#include "net/deadline.h"

namespace tine::etcd {

// One HTTP connection to the JSON gateway of one member, for one thread at a time. After an error it is useless.
class GatewayConnection {
 public:
  // Here and below, a call fails when the member has been silent for `patience`, or when `stop` is requested.
  static Result<std::unique_ptr<GatewayConnection>> Open(const MemberAddress& member, const Access& access,
                                                         std::chrono::milliseconds patience,
                                                         const std::stop_token& stop);
  GatewayConnection(std::unique_ptr<MemberStream> stream, const HostPort& address);
  ~GatewayConnection();

  // Returns the answer. Any that is not a success is given as {"error": {"message", ...}}, for ToRefusal.
  Result<nlohmann::json> Call(std::string_view method, const nlohmann::json& request,
                              std::chrono::milliseconds patience, const std::stop_token& stop);

  // The body of a page that is not the gateway's, such as /metrics.
  Result<std::string> Get(std::string_view path, std::chrono::milliseconds patience);

  // For a method that answers with an endless stream: Begin, then Next for each message.
  Result<> Begin(std::string_view method, const nlohmann::json& request, std::chrono::milliseconds patience);
  Result<nlohmann::json> Next(const std::stop_token& stop);

  // Whether it can take another call.
  bool Reusable() const;

  Deadline opened() const { return opened_; }

 private:
  struct Response;

  Result<> ReadMore();

  const Deadline opened_ = std::chrono::steady_clock::now();
  std::unique_ptr<MemberStream> stream_;
  const std::string host_;
  std::unique_ptr<Response> response_;
};

}  // namespace tine::etcd
