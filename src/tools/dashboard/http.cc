#include "tools/dashboard/http.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace tine {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::beast::error_code;

constexpr unsigned kHttp11 = 11;
constexpr std::uint64_t kMostResponseBytes = 256 << 20;
// With trusted types, no string can become markup even by mistake.
constexpr const char* kContentPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

// An HttpStream as Beast wants it. The forms that throw are demanded, but never called.
class BeastStream {
 public:
  explicit BeastStream(HttpStream stream) : stream_(std::move(stream)) {}

  std::size_t read_some(const auto& buffers);
  std::size_t read_some(const auto& buffers, ErrorCode& code) {
    const asio::mutable_buffer first = *asio::buffer_sequence_begin(buffers);
    return Report(stream_.read({static_cast<std::uint8_t*>(first.data()), first.size()}), code);
  }

  std::size_t write_some(const auto& buffers);
  std::size_t write_some(const auto& buffers, ErrorCode& code) {
    Bytes bytes(asio::buffer_size(buffers));
    asio::buffer_copy(asio::buffer(bytes), buffers);
    const Result<> written = stream_.write(bytes);
    return Report(written ? Result<std::size_t>(bytes.size()) : std::unexpected(written.error()), code);
  }

  Result<> Read(auto& parser) {
    ErrorCode code;
    boost::beast::flat_buffer buffer;
    http::read(*this, buffer, parser, code);
    return Outcome(code);
  }

  Result<> Write(auto& message) {
    ErrorCode code;
    message.keep_alive(false);
    message.prepare_payload();
    http::write(*this, message, code);
    return Outcome(code);
  }

 private:
  std::size_t Report(const Result<std::size_t>& size, ErrorCode& code) {
    code = size ? ErrorCode() : asio::error::connection_aborted;
    if (!size) error_ = size.error();
    return size.value_or(0);
  }

  Result<> Outcome(const ErrorCode& code) const {
    if (!code) return {};
    return error_ ? std::unexpected(*error_) : Fail(ErrorKind::kBadInput, "bad HTTP: {}", code.message());
  }

  HttpStream stream_;
  std::optional<Error> error_;
};

}  // namespace

HttpStream AsHttpStream(BlockingStream& stream) {
  return {std::bind_front(&BlockingStream::Read, &stream), [&stream](ByteView bytes) -> Result<> {
            TRY(stream.Write(bytes));
            return stream.Flush();
          }};
}

HttpResponse HttpResponse::For(const Error& error) {
  const unsigned status = error.kind == ErrorKind::kNotFound ? 404 : error.kind == ErrorKind::kBadInput ? 400 : 503;
  return {.status = status, .body = error.message + "\n"};
}

Result<> ServeHttp(HttpStream stream, const HttpHandler& handler) {
  BeastStream client(std::move(stream));
  http::request_parser<http::empty_body> parser;
  TRY(client.Read(parser));
  const std::string_view target = parser.get().target();
  HttpResponse answer = parser.get().method() == http::verb::get ? handler(target.substr(0, target.find('?')))
                                                                 : HttpResponse{.status = 405};
  http::response<http::string_body> response;
  response.result(answer.status);
  response.set(http::field::content_type, answer.content_type);
  response.set(http::field::cache_control, "no-store");
  response.set("Content-Security-Policy", kContentPolicy);
  response.set("Referrer-Policy", "no-referrer");
  response.set("X-Content-Type-Options", "nosniff");
  response.body() = std::move(answer.body);
  return client.Write(response);
}

Result<HttpResponse> HttpGet(HttpStream stream, std::string_view path) {
  BeastStream server(std::move(stream));
  http::request<http::empty_body> request(http::verb::get, path, kHttp11);
  request.set(http::field::host, "tine");
  TRY(server.Write(request));
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMostResponseBytes);
  TRY(server.Read(parser));
  auto& response = parser.get();
  return HttpResponse{response.result_int(), response[http::field::content_type], std::move(response.body())};
}

}  // namespace tine
