#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <string>
#include <utility>

#include "base/fields.h"

namespace tine {

// What a caller can do about an error.
enum class ErrorKind : std::uint8_t {
  kBadInput,     // The user, a peer or a disk gave us something malformed. Trying again will not help.
  kNotFound,     // No such run, blob or file.
  kUnavailable,  // A fault in the world. Trying again, perhaps elsewhere, may help.
  kCancelled,    // Nobody wants the answer any more.
  kAbort,        // The job cannot go on, here or elsewhere.
  kLast = kAbort,
};

enum class ErrorCode : std::uint16_t;  // See base/error_code.h.

// A fault in the world. It can delay or abort a job, and never changes its answer.
struct Error {
  ErrorKind kind = ErrorKind::kUnavailable;
  std::string message;  // One line: what happened, where, and what to do.
  ErrorCode code{};     // For code to go by, where the kind does not say enough. The message is only for people.
  TINE_FIELDS(kind, message)
  TINE_ADDED_FIELDS(code)
};

template <class T = void>
using Result = std::expected<T, Error>;

template <class... Args>
[[nodiscard]] std::unexpected<Error> Fail(ErrorKind kind, fmt::format_string<Args...> format, Args&&... args) {
  return std::unexpected(Error{kind, fmt::format(format, std::forward<Args>(args)...)});
}

template <class... Args>
[[nodiscard]] std::unexpected<Error> Fail(ErrorKind kind, ErrorCode code, fmt::format_string<Args...> format,
                                          Args&&... args) {
  return std::unexpected(Error{kind, fmt::format(format, std::forward<Args>(args)...), code});
}

// "`what`: " followed by the text of errno.
[[nodiscard]] std::unexpected<Error> FailWithErrno(std::string_view what, ErrorKind kind = ErrorKind::kUnavailable);

}  // namespace tine

// The value of a Result; on an error, returns that from the enclosing function.
#define TRY(...)                                                            \
  ({                                                                        \
    auto tine_tried = (__VA_ARGS__);                                        \
    if (!tine_tried) return std::unexpected(std::move(tine_tried).error()); \
    *std::move(tine_tried);                                                 \
  })
