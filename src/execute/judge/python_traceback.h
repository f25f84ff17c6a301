#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tine {

// Follows a text line by line, and remembers the last traceback that Python has printed in it.
class PythonTraceback {
 public:
  void See(std::string_view line);

  // It has begun, and has yet to name its exception.
  bool is_open() const { return indent_.has_value(); }
  // "AssertionError: the sum is wrong, at bench.py:15". Empty if there has been none.
  std::string Describe() const;

 private:
  std::optional<std::size_t> indent_;
  std::string place_;
  std::string exception_;
};

}  // namespace tine
