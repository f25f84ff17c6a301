#include "execute/rtl/verilog_outline.h"

#include <algorithm>

namespace tine {
namespace {

using Bounds = RtlVariable::Bounds;
using Declaration = VerilogOutline::Declaration;

template <class T>
std::span<const T> Named(const VerilogOutline::ByName<T>& all, std::string_view name) {
  const auto found = all.find(name);
  return found == all.end() ? std::span<const T>() : found->second;
}

bool IsMadeOfBits(std::string_view type) {
  constexpr std::string_view kWords[] = {"logic",   "reg",      "wire",     "bit",     "tri",   "var",
                                         "signed",  "unsigned", "input",    "output",  "inout", "int",
                                         "integer", "byte",     "shortint", "longint", "time"};
  return std::ranges::find(kWords, type) != std::end(kWords);
}

// A bound that is no number follows from the count, if only one way leaves it at 0 or above.
std::optional<Bounds> Complete(const VerilogOutline::Range& range, std::uint64_t count) {
  const auto make = [](std::int64_t left, std::int64_t right) { return Bounds(left, right); };
  if (range.left && range.right) return make(*range.left, *range.right);
  if ((!range.left && !range.right) || count == 0 || count > INT32_MAX / 2) return std::nullopt;
  const std::int64_t known = range.left ? *range.left : *range.right, span = static_cast<std::int64_t>(count) - 1;
  if (span > 0 && (known >= span || known < 0)) return std::nullopt;
  return range.left ? make(known, known + span) : make(known + span, known);
}

std::vector<Bounds> PackedBounds(const Declaration& declaration, std::uint32_t bits) {
  const bool is_whole = IsMadeOfBits(declaration.type);
  if (is_whole && declaration.packed.empty()) return {Bounds(bits - 1, 0)};
  std::uint64_t left_over = bits;
  int unknown = 0;
  for (const VerilogOutline::Range& range : declaration.packed) {
    const std::optional<Bounds> bounds = Complete(range, 0);
    if (bounds && left_over % bounds->count() != 0) return {};
    bounds ? left_over /= bounds->count() : ++unknown;
  }
  if (unknown > (is_whole ? 1 : 0) || (is_whole && unknown == 0 && left_over != 1)) return {};
  std::vector<Bounds> all;
  for (const VerilogOutline::Range& range : declaration.packed) {
    const std::optional<Bounds> bounds = Complete(range, left_over);
    if (!bounds) break;
    all.push_back(*bounds);
  }
  return all;
}

}  // namespace

std::vector<const VerilogOutline::Module*> VerilogOutline::Enter(const std::vector<const Module*>& modules,
                                                                 std::string_view name) const {
  std::vector<const Module*> inner;
  const auto add = [&](const Module* module) {
    if (std::ranges::count(inner, module) == 0) inner.push_back(module);
  };
  for (const Module* module : modules) {
    for (const std::string& type : Named(module->instances, name)) {
      if (HasModule(type)) add(&modules_.at(type));
    }
    if (module->blocks.contains(name) || name.starts_with("genblk") || name.starts_with("unnamedblk")) add(module);
  }
  return inner;
}

VerilogOutline::Variable VerilogOutline::Find(std::string_view path) const {
  Variable found;
  for (bool is_first = true; path.contains('.'); is_first = false) {
    const std::string_view scope = path.substr(0, path.find_first_of(".["));
    found.modules =
        is_first && HasModule(scope) ? std::vector{&modules_.find(scope)->second} : Enter(found.modules, scope);
    path.remove_prefix(path.find('.') + 1);
  }
  found.name = path;
  const auto declares = [&](const Module* module) { return module->declarations.contains(path); };
  if (found.modules.empty()) {
    for (const auto& [name, module] : modules_) {
      if (declares(&module)) found.modules.push_back(&module);
    }
  } else if (std::ranges::none_of(found.modules, declares) && HasModule("")) {
    found.modules.push_back(&modules_.at(""));
  }
  return found;
}

std::vector<Declaration> VerilogOutline::DeclarationsOf(const Variable& variable) const {
  constexpr int kMostTypedefs = 16;
  std::vector<Declaration> all;
  for (const Module* module : variable.modules) {
    for (Declaration declaration : Named(module->declarations, variable.name)) {
      for (int i = 0; i < kMostTypedefs && Named(types_, declaration.type).size() == 1; ++i) {
        const Declaration& type = Named(types_, declaration.type)[0];
        std::ranges::copy(type.packed, std::back_inserter(declaration.packed));
        std::ranges::copy(type.unpacked, std::back_inserter(declaration.unpacked));
        declaration.type = type.type;
      }
      all.push_back(std::move(declaration));
    }
  }
  return all;
}

std::vector<std::optional<std::int64_t>> VerilogOutline::LowBoundsOf(const Variable& variable,
                                                                     const std::vector<std::uint64_t>& counts) const {
  std::vector<Declaration> declarations = DeclarationsOf(variable);
  std::erase_if(declarations, [&](const Declaration& each) { return each.unpacked.size() != counts.size(); });
  std::vector<std::optional<std::int64_t>> lows;
  for (std::size_t i = 0; i < counts.size(); ++i) {
    std::set<std::optional<std::int64_t>> possible;
    for (const Declaration& declaration : declarations) {
      const std::optional<Bounds> bounds = Complete(declaration.unpacked[i], counts[i]);
      if (!bounds) possible.insert(std::nullopt);
      if (bounds && bounds->count() == counts[i]) possible.insert(std::min(bounds->left, bounds->right));
    }
    lows.push_back(possible.size() == 1 ? *possible.begin() : std::nullopt);
  }
  return lows;
}

std::vector<Bounds> VerilogOutline::PackedBoundsOf(const Variable& variable, std::uint32_t bits) const {
  std::optional<std::vector<Bounds>> agreed;
  for (const Declaration& declaration : DeclarationsOf(variable)) {
    std::vector<Bounds> bounds = PackedBounds(declaration, bits);
    if (agreed && *agreed != bounds) return {};
    agreed = std::move(bounds);
  }
  return agreed.value_or(std::vector<Bounds>());
}

std::vector<std::string> VerilogOutline::AssignmentsIn(
    const Module& module, std::string_view name, std::set<std::pair<const Module*, std::string_view>>& visited) const {
  std::vector<std::string> lines;
  if (!visited.emplace(&module, name).second) return lines;
  std::ranges::copy(Named(module.assignments, name), std::back_inserter(lines));
  for (const std::string_view key : {name, std::string_view(".*")}) {
    if (key != name && !lines.empty()) break;  // An instance's signal of the same name need not be a port.
    for (const Connection& connection : Named(module.connections, key)) {
      if (!HasModule(connection.module)) continue;
      const std::vector<std::string> inner =
          AssignmentsIn(modules_.at(connection.module), key == name ? connection.port : name, visited);
      if (!inner.empty()) lines.push_back(connection.line);
      std::ranges::copy(inner, std::back_inserter(lines));
    }
  }
  return lines;
}

std::vector<std::string> VerilogOutline::AssignmentsTo(const Variable& variable) const {
  std::vector<std::string> lines;
  std::set<std::pair<const Module*, std::string_view>> visited;
  for (const Module* module : variable.modules) {
    std::ranges::unique_copy(AssignmentsIn(*module, variable.name, visited), std::back_inserter(lines));
  }
  return lines;
}

std::vector<std::string> VerilogOutline::DeclaredNames() const {
  std::set<std::string> names;
  for (const auto& [module_name, module] : modules_) {
    for (const auto& [name, declarations] : module.declarations) names.insert(name);
  }
  return {names.begin(), names.end()};
}

}  // namespace tine
