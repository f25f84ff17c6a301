#include "cluster/etcd/gateway_connection.h"

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <limits>
#include <nlohmann/json.hpp>

#include "net/socket.h"

namespace tine::etcd {
namespace {

namespace http = boost::beast::http;

constexpr std::size_t kReadBytes = 16 << 10;

Result<nlohmann::json> ParseMessage(std::string_view text) {
  nlohmann::json message = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!message.is_object())
    return Fail(ErrorKind::kUnavailable, "its answer is not JSON: {:.80}", text.substr(0, text.find('\n')));
  return message;
}

// Only the status says that a call was refused: etcd 3.6 gives just a code and a message, and a proxy may give
// anything. Some answers about maintenance are empty; every other has a header.
nlohmann::json MarkFailure(nlohmann::json message, std::string_view method, unsigned status) {
  const nlohmann::json& answer = message.contains("result") ? message["result"] : message;
  if (status == 200 && (answer.contains("header") || method.starts_with("maintenance/")) && !message.contains("error"))
    return message;
  nlohmann::json error = message.contains("error") && message["error"].is_object() ? message["error"] : message;
  if (!error["message"].is_string()) error["message"] = fmt::format("HTTP {}: {:.80}", status, message.dump());
  return {{"error", std::move(error)}};
}

}  // namespace

struct GatewayConnection::Response {
  Response() {
    parser.eager(true);
    parser.body_limit(std::numeric_limits<std::uint64_t>::max());
  }
  std::string& body() { return parser.get().body(); }
  Result<nlohmann::json> Parse(std::string_view text) const {
    const Result<nlohmann::json> message = ParseMessage(text);
    if (!message && parser.get().result() == http::status::not_found) {
      return Fail(ErrorKind::kUnavailable,
                  "{}; if it is etcd, it needs `enable-grpc-gateway: true` in its configuration",
                  message.error().message);
    }
    return MarkFailure(TRY(message), method, parser.get().result_int());
  }

  std::string method;
  http::response_parser<http::string_body> parser;
  std::string unparsed;
};

GatewayConnection::GatewayConnection(std::unique_ptr<MemberStream> stream, const HostPort& address)
    : stream_(std::move(stream)), host_(address.ToString()) {}
GatewayConnection::~GatewayConnection() = default;

Result<std::unique_ptr<GatewayConnection>> GatewayConnection::Open(const MemberAddress& member, const Access& access,
                                                                   std::chrono::milliseconds patience,
                                                                   const std::stop_token& stop) {
  std::unique_ptr<GatewayConnection> connection = TRY(Dial(member, access));
  TRY(connection->CatchUp(patience, stop));
  return connection;
}

Result<std::unique_ptr<GatewayConnection>> GatewayConnection::Dial(const MemberAddress& member, const Access& access) {
  return std::make_unique<GatewayConnection>(TRY(MemberStream::Dial(member, access)), member.client);
}

Result<bool> GatewayConnection::CatchUp(std::chrono::milliseconds patience, const std::stop_token& stop) {
  const std::stop_callback interrupt(stop, [&] { stream_->Interrupt(); });
  stream_->Limit(patience);
  TRY(NoteIfLate(patience, [&] { return response_ ? ReadAll() : stream_->Handshake(); }));
  opened_ = std::min(opened_, std::chrono::steady_clock::now());
  const std::unique_ptr<Response> response = std::move(response_);
  return response && !response->Parse(response->body()).value_or(nlohmann::json{{"error", {}}}).contains("error");
}

Result<> GatewayConnection::NoteIfLate(std::chrono::milliseconds patience, const std::function<Result<>()>& step) {
  const Deadline due = After(patience);
  const Result<> done = step();
  is_late_ = !done && Passed(due) && IsAcknowledged(stream_->socket());
  return done;
}

Result<nlohmann::json> GatewayConnection::Call(std::string_view method, const nlohmann::json& request,
                                               std::chrono::milliseconds patience, const std::stop_token& stop) {
  const std::stop_callback interrupt(stop, [&] { stream_->Interrupt(); });
  TRY(Begin(method, request, patience));
  TRY(NoteIfLate(patience, [&] { return ReadAll(); }));
  const std::unique_ptr<Response> response = std::move(response_);
  return response->Parse(response->body());
}

Result<std::string> GatewayConnection::Get(std::string_view path, std::chrono::milliseconds patience) {
  response_ = std::make_unique<Response>();
  stream_->Limit(patience);
  TRY(stream_->Write(AsBytes(fmt::format("GET {} HTTP/1.1\r\nHost: {}\r\n\r\n", path, host_))));
  TRY(ReadAll());
  return std::move(std::exchange(response_, nullptr)->body());
}

Result<> GatewayConnection::Begin(std::string_view method, const nlohmann::json& request,
                                  std::chrono::milliseconds patience) {
  asked_ = std::chrono::steady_clock::now();
  response_ = std::make_unique<Response>();
  response_->method = method;
  stream_->Limit(patience);
  const std::string body = request.dump();
  // With `hasleader`, a member that is cut off says so at once, and ends its streams.
  TRY(stream_->Write(AsBytes(
      fmt::format("POST /v3/{} HTTP/1.1\r\nHost: {}\r\nGrpc-Metadata-Hasleader: true\r\nContent-Length: {}\r\n\r\n",
                  method, host_, body.size()))));
  return stream_->Write(AsBytes(body));
}

Result<nlohmann::json> GatewayConnection::Next(const std::stop_token& stop) {
  const std::stop_callback interrupt(stop, [&] { stream_->Interrupt(); });
  std::string& body = response_->body();
  std::size_t end = body.find('\n');
  while (end == body.npos) {
    if (response_->parser.is_done()) return Fail(ErrorKind::kUnavailable, "it ended the stream");
    const std::size_t searched = body.size();
    TRY(ReadMore());
    end = body.find('\n', searched);
  }
  Result<nlohmann::json> message = response_->Parse(std::string_view(body).substr(0, end));
  body.erase(0, end + 1);
  return message;
}

bool GatewayConnection::HasNext() const { return !response_->body().empty() || HasNews(); }

bool GatewayConnection::Reusable() const { return !response_ && stream_->Quiet(); }

Result<> GatewayConnection::ReadAll() {
  while (!response_->parser.is_done()) TRY(ReadMore());
  return {};
}

Result<> GatewayConnection::ReadMore() {
  std::uint8_t part[kReadBytes];
  std::string& unparsed = response_->unparsed;
  unparsed += AsText({part, TRY(stream_->Read(part))});
  boost::beast::error_code error;
  while (!error && !unparsed.empty() && !response_->parser.is_done()) {
    unparsed.erase(0, response_->parser.put(boost::asio::buffer(unparsed), error));
  }
  if (error && error != http::error::need_more) return Fail(ErrorKind::kUnavailable, "bad HTTP: {}", error.message());
  return {};
}

}  // namespace tine::etcd
