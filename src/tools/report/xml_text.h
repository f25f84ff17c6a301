// Any bytes as XML's text, of a bounded size.
#pragma once

#include <string>
#include <string_view>

namespace tine {

// What XML cannot hold is replaced.
std::string XmlText(const std::string& raw);
std::string XmlAttribute(const std::string& raw);

// Of what those have given: at most so many bytes, with no part of a letter or an entity.
std::string_view StartOfXml(std::string_view xml, std::size_t most_bytes);
std::string_view EndOfXml(std::string_view xml, std::size_t most_bytes);

}  // namespace tine
