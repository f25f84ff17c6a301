#include "execute/rtl/elaboration.h"

#include <algorithm>
#include <unordered_set>

namespace tine {
namespace {

using Shape = Elaboration::Shape;

bool TakeIndex(std::string_view& text) {
  if (!text.starts_with('[') || !text.contains(']')) return false;
  text.remove_prefix(text.find(']') + 1);
  return true;
}

void AddUsedModules(const TreeNode& node, std::unordered_set<std::string_view>& ids) {
  if (node.kind == "cell") ids.insert(node.target);
  for (const TreeNode& child : node.children) AddUsedModules(child, ids);
}

}  // namespace

Elaboration::Elaboration(TreeNode root, std::string other_name_of_top)
    : root_(std::move(root)), other_name_of_top_(std::move(other_name_of_top)) {
  Index(root_);
  if (other_name_of_top_.empty()) return;
  std::unordered_set<std::string_view> used;
  AddUsedModules(root_, used);
  const auto is_top = [&](const TreeNode& each) {
    return each.kind == "module" && !each.name.starts_with('@') && !used.contains(each.id);
  };
  if (std::ranges::count_if(root_.children, is_top) == 1) top_ = &*std::ranges::find_if(root_.children, is_top);
}

void Elaboration::Index(const TreeNode& node) {
  for (const TreeNode& child : node.children) {
    if (!child.id.empty() && child.kind != "var") by_id_.emplace(child.id, &child);
    Index(child);
  }
}

std::optional<Shape> Elaboration::ShapeOf(std::string_view path) const {
  if (other_name_of_top_.empty() || !path.starts_with(other_name_of_top_ + ".")) return Within(root_, path);
  return top_ == nullptr ? std::nullopt : From(*top_, path.substr(other_name_of_top_.size()));
}

// A generate block's name has brackets in it, and an escaped one may have dots.
std::optional<Shape> Elaboration::Within(const TreeNode& scope, std::string_view path) const {
  for (std::size_t end = 0; end < path.size();) {
    end = std::min(path.find_first_of(".[", end + 1), path.size());
    for (const TreeNode& child : std::ranges::equal_range(scope.children, path.substr(0, end), {}, &TreeNode::name)) {
      if (child.kind.ends_with("dtype") && child.kind != "memberdtype") continue;
      if (std::optional<Shape> shape = From(child, path.substr(end))) return shape;
    }
  }
  return std::nullopt;
}

std::optional<Shape> Elaboration::FromTarget(const TreeNode& node, std::string_view rest) const {
  const auto found = by_id_.find(node.target);
  return found == by_id_.end() || found->second == &node ? std::nullopt : From(*found->second, rest);
}

std::optional<Shape> Elaboration::From(const TreeNode& node, std::string_view rest) const {
  const std::string& kind = node.kind;
  if (kind == "basicdtype") {
    if (!rest.empty()) return std::nullopt;
    return node.range ? Shape{.packed = {*node.range}} : Shape();
  }
  if (kind == "packarraydtype" || kind == "unpackarraydtype") {
    if (TakeIndex(rest)) return FromTarget(node, rest);
    std::optional<Shape> shape = FromTarget(node, rest);
    if (!shape || !node.range) return std::nullopt;
    auto& dimensions = kind == "packarraydtype" ? shape->packed : shape->unpacked;
    dimensions.insert(dimensions.begin(), *node.range);
    return shape;
  }
  if (kind == "ifacerefdtype") return InAnyInterface(rest);
  if (kind == "cell") {
    while (TakeIndex(rest)) continue;
    return FromTarget(node, rest);
  }
  if (kind == "var" || kind == "memberdtype" || kind == "refdtype" || kind == "enumdtype" || kind == "paramtypedtype" ||
      kind == "constdtype")
    return FromTarget(node, rest);
  if (rest.empty() && (kind == "structdtype" || kind == "uniondtype")) return Shape{.ends_in_struct = true};
  return rest.starts_with('.') ? Within(node, rest.substr(1)) : std::nullopt;
}

// The tree does not say which interface a port has, so all that have such a member must agree.
std::optional<Shape> Elaboration::InAnyInterface(std::string_view rest) const {
  std::optional<Shape> agreed;
  for (const TreeNode& each : root_.children) {
    std::optional<Shape> shape = each.kind == "iface" ? From(each, rest) : std::nullopt;
    if (shape && agreed && shape != agreed) return std::nullopt;
    if (shape) agreed = std::move(shape);
  }
  return agreed;
}

}  // namespace tine
