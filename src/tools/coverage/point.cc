#include "tools/coverage/point.h"

#include <fmt/format.h>

#include <ranges>

namespace tine {

// Each field is \1 KEY \2 VALUE. A page is such as "v_line/fifo".
CoveragePoint CoveragePoint::Of(std::string_view name) {
  CoveragePoint point;
  for (const auto& part : std::views::split(name, '\1')) {
    const std::string_view field(part);
    const std::size_t end_of_key = field.find('\2');
    if (end_of_key == std::string_view::npos) continue;
    const std::string_view key = field.substr(0, end_of_key);
    std::string_view value = field.substr(end_of_key + 1);
    if (key == "f") point.file = value;
    if (key == "l") point.line = value;
    if (key == "h") point.instance = value;
    if (key == "o") point.comment = value;
    if (key != "page") continue;
    if (value.starts_with("v_")) value.remove_prefix(2);
    point.kind = value.substr(0, value.find('/'));
    point.module = value.substr(std::min(point.kind.size() + 1, value.size()));
  }
  return point;
}

std::string CoveragePoint::Describe() const {
  return fmt::format("{}:{} in {}: {} {}", file, line, instance.empty() ? module : instance, kind, comment);
}

}  // namespace tine
