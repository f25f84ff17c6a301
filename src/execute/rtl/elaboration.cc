#include "execute/rtl/elaboration.h"

#include <algorithm>
#include <ranges>

#include "execute/rtl/generated_code.h"

namespace tine {
namespace {

using Shape = Elaboration::Shape;

bool IsArray(const TreeNode& type) { return type.kind.ends_with("packarraydtype") && type.ranges.size() == 1; }
bool HasMembers(const TreeNode& type) { return type.kind == "structdtype" || type.kind == "uniondtype"; }
bool IsUnpacked(const TreeNode& type) {
  return type.kind == "unpackarraydtype" || (HasMembers(type) && !type.is_packed);
}

// "pkg::item__Vclpkg.count" is Verilator's name for a static member of a class.
std::string WithPlainScopes(std::string_view path) {
  std::string plain(path);
  if (const std::size_t end = plain.find("__Vclpkg."); end != std::string::npos) {
    plain.erase(end, std::string_view("__Vclpkg").size());
    for (std::size_t colons = 0; (colons = plain.find("::")) != std::string::npos;) plain.replace(colons, 2, ".");
  }
  return plain;
}

}  // namespace

const TreeNode* Elaboration::TypeOf(const TreeNode& node) const {
  constexpr auto kAliases =
      std::to_array<std::string_view>({"refdtype", "enumdtype", "paramtypedtype", "constdtype", "memberdtype"});
  const TreeNode* type = hierarchy_.NodeWithId(node.target);
  if (type == &node) return nullptr;
  return type != nullptr && std::ranges::count(kAliases, type->kind) != 0 ? TypeOf(*type) : type;
}

std::optional<Shape> Elaboration::ShapeOfType(const TreeNode* type) const {
  if (type == nullptr) return std::nullopt;
  if (type->kind == "basicdtype")
    return Shape{.packed = type->ranges, .bits = type->ranges.empty() ? 1 : type->ranges[0].count()};
  if (HasMembers(*type)) {
    Shape shape = {.ends_in_struct = true};
    for (const TreeNode& member : type->children) {
      const std::uint64_t bits = ShapeOfType(TypeOf(member)).value_or(Shape()).bits;
      shape.bits = type->kind == "uniondtype" ? std::max(shape.bits, bits) : shape.bits + bits;
    }
    return shape;
  }
  std::optional<Shape> shape = IsArray(*type) ? ShapeOfType(TypeOf(*type)) : std::nullopt;
  if (!shape) return std::nullopt;
  std::vector<RtlBounds>& dimensions = IsUnpacked(*type) ? shape->unpacked : shape->packed;
  dimensions.insert(dimensions.begin(), type->ranges[0]);
  if (!IsUnpacked(*type)) shape->bits *= type->ranges[0].count();
  return shape;
}

const TreeNode* Elaboration::TakePart(const TreeNode& type, std::string_view& rest, Part& part) const {
  const auto bits_of = [&](const TreeNode& node) { return ShapeOfType(TypeOf(node)).value_or(Shape()).bits; };
  part.may_be_a_bit = false;
  if (IsArray(type) && rest.starts_with('[')) {
    const std::optional<std::int64_t> index = TakeIndex(rest).and_then(DecimalOf);
    const auto [left, right] = type.ranges[0];
    if (index < std::min(left, right) || index > std::max(left, right)) return nullptr;
    if (IsUnpacked(type)) return TypeOf(type);
    part.lowest_bit += std::abs(*index - right) * bits_of(type);
    part.may_be_a_bit = bits_of(type) == 1 && (right != 0 || left < right);
    return TypeOf(type);
  }
  if (IsArray(type) && IsUnpacked(type)) {  // A member of every element.
    part.shape.unpacked.push_back(type.ranges[0]);
    return TypeOf(type);
  }
  if (!HasMembers(type) || !rest.starts_with('.')) return nullptr;
  const std::string_view name = rest.substr(1, rest.find_first_of(".[", 1) - 1);
  rest.remove_prefix(1 + name.size());
  for (const TreeNode& member : type.children | std::views::reverse) {
    if (member.name == name) return TypeOf(member);
    if (type.is_packed && type.kind == "structdtype") part.lowest_bit += bits_of(member);
  }
  return nullptr;
}

std::optional<Elaboration::Part> Elaboration::PartAt(std::string_view path) const {
  const std::string plain = WithPlainScopes(path);
  const std::vector<Hierarchy::Place> places = hierarchy_.Find(plain);
  if (places.empty() || places[0].variable == nullptr) return std::nullopt;
  std::string_view rest = places[0].rest;
  const auto taken = [&] { return path.substr(0, path.size() - rest.size()); };
  Part part = {.variable = taken(), .word = taken()};
  const TreeNode* type = TypeOf(*places[0].variable);
  while (type != nullptr && !rest.empty()) {
    const bool is_unpacked = IsUnpacked(*type);
    type = TakePart(*type, rest, part);
    if (is_unpacked) part.word = taken();
  }
  std::optional<Shape> shape = ShapeOfType(type);
  if (!shape) return std::nullopt;
  shape->unpacked.insert(shape->unpacked.begin(), part.shape.unpacked.begin(), part.shape.unpacked.end());
  part.shape = *std::move(shape);
  return part;
}

std::optional<Shape> Elaboration::ShapeOf(std::string_view path) const {
  return PartAt(path).transform([](const Part& part) { return part.shape; });
}

std::vector<std::string> Elaboration::LinesOf(std::string_view path) const {
  return writers_.LinesOf(WithPlainScopes(path));
}

std::uint32_t Elaboration::DriveRankOf(std::string_view path) const {
  return drive_order_.RankOf(WithPlainScopes(path));
}

bool Elaboration::IsInterface(std::string_view path) const {
  return std::ranges::any_of(hierarchy_.Find(path),
                             [](const Hierarchy::Place& place) { return place.scope->node->kind == "iface"; });
}

std::string Elaboration::ModuleOf(std::string_view path) const {
  const std::vector<Hierarchy::Place> places = hierarchy_.Find(path);
  return places.size() == 1 && places[0].variable == nullptr ? places[0].scope->node->name : "";
}

std::map<std::string, std::string> Elaboration::Outputs() const {
  std::map<std::string, std::string> outputs;
  for (const Hierarchy::Scope& scope : hierarchy_.scopes()) {
    if (scope.cell == nullptr) continue;
    for (const TreeNode& pin : scope.cell->children) {
      const TreeNode* const port = hierarchy_.NodeWithId(pin.target);
      if (port == nullptr || std::ranges::none_of(pin.references, &TreeReference::is_written)) continue;
      const std::optional<Shape> inner = ShapeOfType(TypeOf(*port));
      if (!inner) continue;
      std::string& outside = outputs[scope.path + "." + port->name];
      const std::vector<Hierarchy::Variable> found = hierarchy_.Resolve(*scope.parent, pin.references[0]);
      if (pin.references.size() != 1 || found.size() != 1 || found[0].scope == nullptr) continue;
      const TreeReference& given = pin.references[0];
      std::string name = found[0].scope->path + "." + found[0].node->name;
      std::optional<Shape> outer = ShapeOfType(TypeOf(*found[0].node));
      if (outer && given.position && outer->unpacked.size() == 1) {
        name += fmt::format("[{}]", std::min(outer->unpacked[0].left, outer->unpacked[0].right) + *given.position);
        outer->unpacked.clear();
      }
      if (outer && given.member.empty() && outer->bits == inner->bits && outer->unpacked == inner->unpacked) {
        outside = std::move(name);
      }
    }
  }
  return outputs;
}

std::vector<std::string> Elaboration::DeclaredNames() const {
  std::set<std::string> names;
  for (const Hierarchy::Scope& scope : hierarchy_.scopes()) {
    for (const TreeNode& child : scope.node->children) {
      if (child.kind == "var") names.insert(child.name);
    }
  }
  return {names.begin(), names.end()};
}

}  // namespace tine
