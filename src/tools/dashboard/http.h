// The little of HTTP that the page and the metrics need: one GET on each connection. The parser is Boost.Beast's.
#pragma once

#include <functional>
#include <string>

#include "net/blocking_stream.h"

namespace tine {

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;

  static HttpResponse For(const Error& error);
};

// `path` is untrusted, and has lost any query.
using HttpHandler = std::function<HttpResponse(std::string_view path)>;

// A connection. Both functions block, and give up by themselves.
struct HttpStream {
  std::function<Result<std::size_t>(MutableByteView)> read;  // At least one byte.
  std::function<Result<>(ByteView)> write;                   // All of them.
};

HttpStream AsHttpStream(BlockingStream& stream);

// Answers one request. Every response forbids a browser to run or load anything that did not come from the same place.
Result<> ServeHttp(HttpStream stream, const HttpHandler& handler);

Result<HttpResponse> HttpGet(HttpStream stream, std::string_view path);

}  // namespace tine
