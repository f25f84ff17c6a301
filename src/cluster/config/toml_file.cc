#include "cluster/config/toml_file.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/small_file.h"

namespace tine {

Result<TomlFile> TomlFile::Parse(const std::filesystem::path& path, std::string_view remedy) {
  const Result<std::string> text = ReadSmallFile(path);
  if (!text) return Fail(ErrorKind::kBadInput, "cannot read {}; {}", text.error().message, remedy);
  TomlFile file;
  file.path_ = path;
  // The library bounds the nesting of values, but not that of keys, and walks both by recursion.
  static const LazyRE2 kDeepKey = {
      .pattern_ = R"(((?:\.[ \t]*(?:[\w-]+|"(?:[^"\\\n]|\\.)*"|'[^'\n]*')[ \t]*){64}[=\]]))", .options_ = RE2::Latin1};
  if (re2::StringPiece key; RE2::PartialMatch(*text, *kDeepKey, &key)) {
    const auto line = static_cast<toml::source_index>(1 + std::count(text->data(), key.data(), '\n'));
    return file.Complain({.begin = {line, 1}}, "a key may have 64 dotted parts, and this one has more");
  }
  try {
    file.root_ = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return file.Complain(error.source(), fmt::format("{}; the file must be TOML, in UTF-8", error.description()));
  }
  return file;
}

Result<> TomlFile::CheckKeys(const toml::table& table, std::initializer_list<std::string_view> known) const {
  for (const auto& [key, value] : table) {
    if (std::ranges::count(known, key.str()) > 0) continue;
    return Complain(key.source(), fmt::format("unknown key '{}'; the keys are {}", key.str(), fmt::join(known, ", ")));
  }
  return {};
}

Result<const toml::node*> TomlFile::Require(const toml::table& table, std::string_view key) const {
  if (const toml::node* value = table.get(key)) return value;
  return Complain(table.source(), fmt::format("'{}' is missing", key));
}

Result<std::string> TomlFile::Text(const toml::table& table, std::string_view key) const {
  const toml::node* value = TRY(Require(table, key));
  if (!value->is_string()) return Complain(value->source(), fmt::format("'{}' must be text, in quotes", key));
  return value->as_string()->get();
}

Result<std::filesystem::path> TomlFile::Path(std::string_view key, const char* otherwise) const {
  const std::string path = root_.contains(key) ? TRY(Text(root_, key)) : otherwise;
  std::error_code ignored;
  return (std::filesystem::absolute(path_, ignored).parent_path() / path).lexically_normal();
}

Result<std::optional<std::uint64_t>> TomlFile::Count(std::string_view key, std::uint64_t max) const {
  const toml::node* value = root_.get(key);
  if (!value) return std::nullopt;
  const std::int64_t count = value->value_exact<std::int64_t>().value_or(0);
  if (count >= 1 && std::cmp_less_equal(count, max)) return count;
  return Complain(value->source(), fmt::format("'{}' must be a whole number from 1 to {}", key, max));
}

Result<NodeId> TomlFile::Node(const toml::table& table, std::string_view key, std::size_t nodes) const {
  return ToNode(*TRY(Require(table, key)), key, nodes);
}

Result<NodeId> TomlFile::ToNode(const toml::node& value, std::string_view key, std::size_t nodes) const {
  const std::optional<NodeId> node = ParseNodeId(value.value_or(std::string()));
  if (node && std::to_underlying(*node) < nodes) return *node;
  return Complain(value.source(), fmt::format("'{}' must name a node, from n0 to n{}", key, nodes - 1));
}

Result<HostPort> TomlFile::ToAddress(const toml::node& value) const {
  if (!value.is_string()) return Complain(value.source(), "an address must be \"HOST:PORT\", in quotes");
  Result<HostPort> address = HostPort::Parse(value.as_string()->get());
  if (!address) return Complain(value.source(), address.error().message);
  return address;
}

std::unexpected<Error> TomlFile::Complain(const toml::source_region& where, std::string_view problem) const {
  return Fail(ErrorKind::kBadInput, "{}:{}: {}", path_.string(), where.begin.line, problem);
}

}  // namespace tine
