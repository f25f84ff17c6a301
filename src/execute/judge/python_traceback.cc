#include "execute/judge/python_traceback.h"

#include <fmt/format.h>
#include <re2/re2.h>

namespace tine {

void PythonTraceback::See(std::string_view line) {
  constexpr std::string_view kStart = "Traceback (most recent call last):";
  constexpr std::size_t kMostBytes = 600;
  static const LazyRE2 kFrame = {.pattern_ = R"re(^ *File "(?:[^"]*/)?([^"/]*)", line (\d+))re",
                                 .options_ = RE2::Latin1};
  if (line.ends_with(kStart)) {
    *this = {};
    indent_ = line.size() - kStart.size();
    return;
  }
  if (!indent_) return;
  const std::size_t indent = line.find_first_not_of(' ');
  if (indent <= *indent_) {
    exception_ = line.substr(indent, kMostBytes);
    indent_.reset();
    return;
  }
  // A library's frames are the same whichever check of the test's called it.
  const bool is_library = line.contains("-packages/") || line.contains("/lib/python");
  std::string file;
  std::string number;
  if ((!is_library || place_.empty()) && RE2::PartialMatch(line, *kFrame, &file, &number)) {
    place_ = fmt::format("{}:{}", file, number);
  }
}

std::string PythonTraceback::Describe() const {
  return exception_.empty() || place_.empty() ? exception_ : fmt::format("{}, at {}", exception_, place_);
}

}  // namespace tine
