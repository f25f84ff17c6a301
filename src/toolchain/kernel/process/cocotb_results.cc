#include "toolchain/kernel/process/cocotb_results.h"

#include <algorithm>
#include <array>

#include "toolchain/kernel/core/text.h"

namespace tine::kernel {
namespace {

constexpr std::size_t kMostBytesOfValue = 500;

// Up to its first newline.
std::string AttributeOf(std::string_view tag, std::string_view name) {
  constexpr std::array<std::pair<std::string_view, char>, 4> kEntities = {
      {{"&lt;", '<'}, {"&gt;", '>'}, {"&quot;", '"'}, {"&amp;", '&'}}};
  const std::string start = Text(" ", name, "=\"");
  const std::size_t place = tag.find(start);
  if (place == std::string_view::npos) return "";
  std::string_view rest = tag.substr(place + start.size(), kMostBytesOfValue);
  rest = rest.substr(0, std::min(rest.find('"'), rest.find("&#10;")));
  std::string value;
  while (!rest.empty()) {
    const auto* const entity =
        std::ranges::find_if(kEntities, [&](const auto& each) { return rest.starts_with(each.first); });
    value += entity == kEntities.end() ? rest.front() : entity->second;
    rest.remove_prefix(entity == kEntities.end() ? 1 : entity->first.size());
  }
  return value;
}

// cocotb 2.0 has names of its own for these two.
std::string ExceptionIn(std::string_view tag) {
  const std::string type = AttributeOf(tag, "type") + AttributeOf(tag, "error_type");
  const std::string message = AttributeOf(tag, "message") + AttributeOf(tag, "error_msg") + AttributeOf(tag, "msg");
  return Text(type, type.empty() || message.empty() ? "" : ": ", message);
}

}  // namespace

CocotbResults ReadCocotbResults(std::string_view xml) {
  CocotbResults results;
  std::string test;
  for (std::size_t begin = xml.find('<'); begin != std::string_view::npos; begin = xml.find('<', begin + 1)) {
    const std::string_view tag = xml.substr(begin + 1, xml.find('>', begin) - begin - 1);
    const std::string_view name = tag.substr(0, tag.find_first_of(" /", 1));
    if (name == "testcase") {
      test = Text(AttributeOf(tag, "classname"), ".", AttributeOf(tag, "name"));
      ++results.tests_run;
    } else if (name == "failure" || name == "error") {
      results.failures.push_back({test, ExceptionIn(tag)});
    } else if (name == "skipped" && results.tests_run > 0 && !AttributeOf(tag, "type").ends_with(".xfail")) {
      --results.tests_run;
    }
    results.is_whole = name == "/testsuites" || (name == "testsuites" && tag.ends_with('/'));
  }
  return results;
}

}  // namespace tine::kernel
