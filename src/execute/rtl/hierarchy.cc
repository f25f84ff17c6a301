#include "execute/rtl/hierarchy.h"

#include <algorithm>
#include <unordered_set>

#include "execute/rtl/generated_code.h"

namespace tine {
namespace {

using Place = Hierarchy::Place;
using Scope = Hierarchy::Scope;

// The name of each element, from the left.
std::vector<std::string> NamesOfElements(const std::string& array, std::span<const RtlBounds> ranges) {
  if (ranges.empty()) return {array};
  std::vector<std::string> names;
  const auto [left, right] = ranges[0];
  for (std::int64_t i = 0; std::cmp_less(i, ranges[0].count()); ++i) {
    const std::string element = fmt::format("{}[{}]", array, left < right ? left + i : left - i);
    std::ranges::move(NamesOfElements(element, ranges.subspan(1)), std::back_inserter(names));
  }
  return names;
}

// A generate block's name has brackets in it, and an escaped one may have dots. So the longest name is tried first.
std::vector<Place> Descend(const Scope& scope, std::string_view path) {
  std::vector<Place> places;
  for (std::size_t end = path.size(); end != 0 && end != std::string_view::npos;
       end = path.find_last_of(".[#", end - 1)) {
    const std::string_view name = path.substr(0, end);
    if (const auto found = scope.inner.find(name); found != scope.inner.end()) {
      std::string_view rest = path.substr(end);
      while (TakeIndex(rest)) continue;
      for (const Scope* inner : found->second) {
        if (rest.empty()) places.push_back({inner});
        if (rest.starts_with('.')) std::ranges::copy(Descend(*inner, rest.substr(1)), std::back_inserter(places));
      }
    }
    if (!places.empty()) break;
    for (const TreeNode& child : std::ranges::equal_range(scope.node->children, name, {}, &TreeNode::name)) {
      if (child.kind == "var") return {{&scope, &child, path.substr(end)}};
    }
  }
  return places;
}

// Of those that enclose `scope`. Null for a variable of a package or a class.
const Scope* ScopeThatDeclares(const TreeNode* variable, const Scope* scope) {
  for (; scope != nullptr; scope = scope->parent) {
    const std::span<const TreeNode> children = scope->node->children;
    if (!std::less()(variable, children.data()) && std::less()(variable, std::to_address(children.end()))) break;
  }
  return scope;
}

}  // namespace

Hierarchy::Hierarchy(const TreeNode& root) {
  Index(root);
  std::unordered_set<std::string_view> used;
  for (const auto& [id, node] : by_id_) {
    if (node->kind == "cell") used.insert(node->target);
  }
  Scope& all = scopes_.emplace_back(&root);
  for (const TreeNode& child : root.children) {
    const bool is_top = child.kind == "module" && !child.name.starts_with('@') && !used.contains(child.id);
    if (is_top || child.kind == "package")
      all.inner[child.name] = {&scopes_.emplace_back(&child, &all, nullptr, child.name)};
    if (is_top) tops_.push_back(&scopes_.back());
  }
  for (std::size_t i = 1; i < scopes_.size(); ++i) Expand(scopes_[i]);
  for (Scope& scope : scopes_) {
    if (scope.cell != nullptr) ConnectInterfaces(scope);
  }
}

void Hierarchy::Index(const TreeNode& node) {
  by_id_.emplace(node.id, &node);
  for (const TreeNode& child : node.children) Index(child);
}

std::vector<Hierarchy::Variable> Hierarchy::Resolve(const Scope& scope, const TreeName& name) const {
  const TreeNode* node = NodeWithId(name.variable);
  if (node == nullptr) return {};
  std::vector<Variable> found;
  for (const Place& place : name.path.empty() ? std::vector<Place>() : FindFrom(scope, name.path + "." + name.name)) {
    if (place.variable != nullptr && place.rest.empty()) found.emplace_back(place.scope, place.variable);
  }
  const bool is_near = name.path.empty() && !name.is_through_handle;
  if (found.empty()) found.emplace_back(is_near ? ScopeThatDeclares(node, &scope) : nullptr, node);
  return found;
}

const TreeNode* Hierarchy::NodeWithId(const std::string& id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

void Hierarchy::Expand(Scope& scope) {
  for (const TreeNode& child : scope.node->children) {
    const bool is_cell = child.kind == "cell";
    const TreeNode* node = is_cell ? NodeWithId(child.target) : &child;
    if (node == nullptr || node->kind == "var" || node->kind == "clockingitem" || node->kind.ends_with("dtype"))
      continue;
    for (const std::string& name : NamesOfElements(child.name, child.ranges)) {
      scope.inner[child.name].push_back(
          &scopes_.emplace_back(node, &scope, is_cell ? &child : nullptr, scope.path + "." + name));
      if (name != child.name) scope.inner[name] = {&scopes_.back()};
    }
  }
}

std::optional<std::vector<RtlBounds>> Hierarchy::RangesOfInterfaces(const std::string& variable) const {
  std::vector<RtlBounds> ranges;
  const TreeNode* node = NodeWithId(variable);
  for (; node != nullptr && (node->kind == "var" || node->kind == "unpackarraydtype"); node = NodeWithId(node->target))
    std::ranges::copy(node->ranges, std::back_inserter(ranges));
  return node != nullptr && node->kind == "ifacerefdtype" ? std::optional(ranges) : std::nullopt;
}

void Hierarchy::ConnectInterfaces(Scope& instance) const {
  for (const TreeNode& pin : instance.cell->children) {
    const std::optional<std::vector<RtlBounds>> ranges = RangesOfInterfaces(pin.target);
    if (pin.kind != "pin" || !ranges) continue;
    const TreeReference& given = pin.references[0];
    std::string path = given.path.empty() ? given.name : given.path + "." + given.name;
    if (const auto array = RangesOfInterfaces(given.variable); given.position && array && array->size() == 1)
      path += fmt::format("[{}]", std::min(array->front().left, array->front().right) + *given.position);
    const std::string& port = NodeWithId(pin.target)->name;
    std::vector<const Scope*>& connected = instance.inner[port];
    for (const Place& place : FindFrom(*instance.parent, path)) {
      if (place.variable == nullptr) connected.push_back(place.scope);
    }
    const std::vector<std::string> names = NamesOfElements(port, *ranges);
    for (std::size_t i = 0; names.size() == connected.size() && i < names.size(); ++i)
      instance.inner[names[i]] = {connected[i]};
  }
}

std::vector<Place> Hierarchy::Find(std::string_view path) const {
  const Scope& all = scopes_.front();
  const std::size_t end = path.find('.');
  if (tops_.size() != 1 || end == std::string_view::npos || all.inner.contains(path.substr(0, end)))
    return Descend(all, path);
  return Descend(*tops_[0], path.substr(end + 1));
}

std::vector<Place> Hierarchy::FindFrom(const Scope& scope, std::string_view path) {
  std::vector<Place> places = Descend(scope, path);
  // A module's name stands for its instance, and "$root" is the tree's.
  if (places.empty() && path.starts_with(scope.node->name + "."))
    places = Descend(scope, path.substr(scope.node->name.size() + 1));
  return places.empty() && scope.parent != nullptr ? FindFrom(*scope.parent, path) : places;
}

}  // namespace tine
