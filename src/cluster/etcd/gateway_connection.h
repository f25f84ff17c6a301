#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <stop_token>

#include "cluster/etcd/member_stream.h"
#include "net/deadline.h"

namespace tine::etcd {

// One HTTP connection to the JSON gateway of one member, for one thread at a time. After an error it is useless,
// unless it is only late.
class GatewayConnection {
 public:
  // Here and below, a call fails when the member has been silent for `patience`, or when `stop` is requested.
  static Result<std::unique_ptr<GatewayConnection>> Open(const MemberAddress& member, const Access& access,
                                                         std::chrono::milliseconds patience,
                                                         const std::stop_token& stop);
  // Returns before the connection is made. It needs CatchUp.
  static Result<std::unique_ptr<GatewayConnection>> Dial(const MemberAddress& member, const Access& access);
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

  // Whether Next has a message at hand, or at least its beginning.
  [[nodiscard]] bool HasNext() const;

  // Whether it can take another call.
  bool Reusable() const;
  // Whether its handshake or its last Call has failed only because the member is slow or paused.
  bool is_late() const { return is_late_; }
  // Whether the member has since said something, or hung up.
  bool HasNews() const { return !stream_->Quiet(); }
  // Finishes the handshake, or reads and drops the answer that is owed. Returns whether that was a success.
  Result<bool> CatchUp(std::chrono::milliseconds patience, const std::stop_token& stop);
  // When it was dialled, or its last request began.
  Deadline asked() const { return asked_; }

  bool is_open() const { return opened_ != Deadline::max(); }  // Its handshake is done.
  Deadline opened() const { return opened_; }

 private:
  struct Response;

  Result<> ReadMore();
  Result<> ReadAll();
  // For a step that has begun to wait for the member, with that `patience`.
  Result<> NoteIfLate(std::chrono::milliseconds patience, const std::function<Result<>()>& step);

  Deadline opened_ = Deadline::max();
  Deadline asked_ = std::chrono::steady_clock::now();
  bool is_late_ = false;
  std::unique_ptr<MemberStream> stream_;
  const std::string host_;
  std::unique_ptr<Response> response_;
};

}  // namespace tine::etcd
