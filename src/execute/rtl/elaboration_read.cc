// ReadXmlTree and ReadJsonTree. The files can be far larger than memory, so each node is pruned as it ends.
#include <re2/re2.h>

#include <nlohmann/json.hpp>

#include "execute/rtl/elaboration.h"

namespace tine {
namespace {

using Bounds = RtlVariable::Bounds;

std::unexpected<Error> FailAsUnreadable() { return Fail(ErrorKind::kBadInput, "Verilator's tree cannot be read"); }

// Of "32'shfffffffd". Verilator takes a bound's lowest 32 bits as signed.
std::optional<std::int32_t> BoundOf(const TreeNode& constant) {
  static const RE2 kNumber(R"((\d+)'(s?)h([0-9a-f]+))");
  std::uint32_t bits = 0;
  std::string sign;
  std::uint64_t value = 0;
  if (!RE2::FullMatch(constant.name, kNumber, &bits, &sign, RE2::Hex(&value)) || bits == 0) return std::nullopt;
  if (!sign.empty() && bits < 32 && (value >> (bits - 1) & 1) != 0) value |= UINT64_MAX << bits;
  return static_cast<std::int32_t>(value);
}

class TreeBuilder {
 public:
  void Begin() { open_.emplace_back(); }
  TreeNode& node() { return open_.back(); }

  bool End() {
    if (open_.size() < 2) return false;
    TreeNode ended = std::move(open_.back());
    open_.pop_back();
    if (ended.kind == "range") {
      const std::vector<TreeNode>& ends = ended.children;
      if (ends.size() == 2 && BoundOf(ends[0]) && BoundOf(ends[1]) && !node().range)
        node().range = Bounds(*BoundOf(ends[0]), *BoundOf(ends[1]));
    } else if (IsKept(ended)) {
      node().children.push_back(Sorted(std::move(ended)));
    } else if (ended.kind != "cells") {
      std::ranges::move(ended.children, std::back_inserter(node().children));
    }
    return true;
  }

  Result<TreeNode> Finish() {
    if (open_.size() != 1 || node().children.empty()) return FailAsUnreadable();
    return Sorted(std::move(node()));
  }

 private:
  static TreeNode Sorted(TreeNode node) {
    std::ranges::sort(node.children, {}, &TreeNode::name);
    return node;
  }

  bool IsKept(const TreeNode& ended) {
    constexpr auto kNamed = std::to_array<std::string_view>(
        {"module", "iface", "package", "class", "cell", "begin", "genblock", "fork", "task", "func", "var"});
    if (ended.kind == "const") return node().kind == "range";
    return ended.kind.ends_with("dtype") || (!ended.name.empty() && std::ranges::count(kNamed, ended.kind) != 0);
  }

  std::vector<TreeNode> open_{1};
};

std::string AttributeOf(std::string_view tag, std::string_view name) {
  const std::string start = fmt::format(" {}=\"", name);
  if (!tag.contains(start)) return "";
  tag.remove_prefix(tag.find(start) + start.size());
  std::string value(tag.substr(0, tag.find('"')));
  for (const auto& [entity, character] : {std::pair<std::string_view, char>("&apos;", '\''),
                                          {"&quot;", '"'},
                                          {"&lt;", '<'},
                                          {"&gt;", '>'},
                                          {"&amp;", '&'}}) {
    for (std::size_t at = 0; (at = value.find(entity, at)) != std::string::npos; ++at)
      value.replace(at, entity.size(), 1, character);
  }
  return value;
}

std::optional<Bounds> RangeIn(const std::string& text) {
  static const RE2 kRange(R"(\[?(-?\d+):(-?\d+)\]?)");
  Bounds bounds;
  return RE2::FullMatch(text, kRange, &bounds.left, &bounds.right) ? std::optional(bounds) : std::nullopt;
}

TreeNode NodeOfTag(std::string_view tag) {
  TreeNode node = {.kind = std::string(tag.substr(0, tag.find_first_of(" /"))), .name = AttributeOf(tag, "name")};
  if (node.kind.ends_with("dtype")) {
    node.id = AttributeOf(tag, "id");
    node.target = AttributeOf(tag, "sub_dtype_id");
    node.range = RangeIn(AttributeOf(tag, "left") + ":" + AttributeOf(tag, "right"));
  } else if (node.kind == "var") {
    node.target = AttributeOf(tag, "dtype_id");
  } else if (node.kind == "instance") {
    node.kind = "cell";
    node.target = AttributeOf(tag, "defName");
  } else if (node.kind == "module" || node.kind == "iface") {
    node.id = node.name;
  }
  return node;
}

class JsonReader final : public nlohmann::json_sax<nlohmann::json> {
 public:
  TreeBuilder& tree() { return tree_; }

  bool start_object(std::size_t /*size*/) override {
    tree_.Begin();
    return true;
  }
  bool end_object() override { return tree_.End(); }
  bool key(std::string& name) override {
    key_ = name;
    return true;
  }
  bool string(std::string& value) override {
    TreeNode& node = tree_.node();
    if (key_ == "type" && node.kind.empty()) {
      for (const unsigned char each : value) node.kind += static_cast<char>(std::tolower(each));
    }
    if (key_ == "name") node.name = value;
    if (key_ == "addr") node.id = value;
    if (key_ == "range" || key_ == "declRange") node.range = RangeIn(value);
    if (value != "UNLINKED" && (key_ == "refDTypep" || key_ == "modp" || (key_ == "dtypep" && node.target.empty())))
      node.target = value;
    return true;
  }
  bool parse_error(std::size_t /*at*/, const std::string& /*token*/,
                   const nlohmann::json::exception& /*error*/) override {
    return false;
  }

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const std::string& /*text*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool start_array(std::size_t /*size*/) override { return true; }
  bool end_array() override { return true; }

 private:
  TreeBuilder tree_;
  std::string key_;
};

}  // namespace

Result<TreeNode> ReadXmlTree(std::istream& text) {
  TreeBuilder tree;
  for (std::string tag; std::getline(text, tag, '<') && std::getline(text, tag, '>');) {
    if (tag.starts_with('?') || tag.starts_with('!')) continue;
    if (!tag.starts_with('/')) {
      tree.Begin();
      tree.node() = NodeOfTag(tag);
    }
    if ((tag.starts_with('/') || tag.ends_with('/')) && !tree.End()) return FailAsUnreadable();
  }
  return tree.Finish();
}

Result<TreeNode> ReadJsonTree(std::istream& text) {
  // Verilator writes a string's bytes as C would, which need not be JSON. No name that is looked for has an escape.
  struct Plain {
    using iterator_category = std::input_iterator_tag;  // NOLINTBEGIN(readability-identifier-naming)
    using value_type = char;
    using difference_type = std::ptrdiff_t;
    using pointer = const char*;
    using reference = char;  // NOLINTEND(readability-identifier-naming)
    char operator*() const { return *at == '\\' || *at < 0 ? '?' : std::max(*at, ' '); }
    Plain& operator++() {
      if (*at == '\\') ++at;
      ++at;
      return *this;
    }
    bool operator==(const Plain&) const = default;
    std::istreambuf_iterator<char> at;
  };
  JsonReader reader;
  if (!nlohmann::json::sax_parse(Plain{text}, Plain(), &reader)) return FailAsUnreadable();
  return reader.tree().Finish();
}

}  // namespace tine
