#include "tools/report/xml_text.h"

#include "tools/report/json.h"

namespace tine {
namespace {

// XML has no way to write most control characters, nor U+FFFE and U+FFFF.
std::string Escaped(const std::string& raw, bool is_attribute) {
  std::string text = AsValidUtf8(raw);
  for (const std::string_view banned : {"\uFFFE", "\uFFFF"}) {
    for (auto at = text.find(banned); at != std::string::npos; at = text.find(banned, at)) {
      text.replace(at, banned.size(), "\uFFFD");
    }
  }
  std::string xml;
  for (const unsigned char c : text) {
    const bool is_space = c == '\t' || c == '\n' || c == '\r';
    if (c == '&' || c == '<' || c == '>') {
      xml += c == '&' ? "&amp;" : c == '<' ? "&lt;" : "&gt;";
    } else if (is_attribute && (is_space || c == '"')) {
      xml += c == '"' ? "&quot;" : fmt::format("&#{:02};", c);
    } else {
      xml += c < ' ' && !is_space ? '?' : static_cast<char>(c);
    }
  }
  return xml;
}

bool MayCutAt(std::string_view xml, std::size_t at) {
  constexpr std::size_t kLongestEntity = 6;
  if (at == xml.size()) return true;
  const std::size_t reach = std::min(at, kLongestEntity);
  const std::string_view before = xml.substr(at - reach, reach);
  const std::size_t mark = before.find_last_of("&;");
  return (xml[at] & 0xC0) != 0x80 && (mark == std::string_view::npos || before[mark] == ';');
}

}  // namespace

std::string XmlText(const std::string& raw) { return Escaped(raw, /*is_attribute=*/false); }

std::string XmlAttribute(const std::string& raw) { return Escaped(raw, /*is_attribute=*/true); }

std::string_view StartOfXml(std::string_view xml, std::size_t most_bytes) {
  std::size_t end = std::min(most_bytes, xml.size());
  while (!MayCutAt(xml, end)) --end;
  return xml.substr(0, end);
}

std::string_view EndOfXml(std::string_view xml, std::size_t most_bytes) {
  std::size_t begin = xml.size() - std::min(most_bytes, xml.size());
  while (!MayCutAt(xml, begin)) ++begin;
  return xml.substr(begin);
}

}  // namespace tine
