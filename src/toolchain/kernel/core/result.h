#pragma once

#include <cerrno>
#include <expected>
#include <utility>

namespace tine::kernel {

// A value, or the errno that the command is to see. No error of the host's is ever one.
template <class T = void>
using Result = std::expected<T, int>;
using CallResult = Result<long>;

[[nodiscard]] inline std::unexpected<int> Error(int number) { return std::unexpected(number); }

// For where Linux has another name for an error.
template <class T>
Result<T> Renaming(int from, int to, Result<T> result) {
  if (!result && result.error() == from) return Error(to);
  return result;
}

// The value of a Result; on an error, returns that from the enclosing function.
#define TRY(...)                                       \
  ({                                                   \
    auto tried = (__VA_ARGS__);                        \
    if (!tried) return std::unexpected(tried.error()); \
    *std::move(tried);                                 \
  })

}  // namespace tine::kernel
