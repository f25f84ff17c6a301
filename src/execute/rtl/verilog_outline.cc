#include "execute/rtl/verilog_outline.h"

#include <algorithm>

namespace tine {
namespace {

template <class T>
std::span<const T> Named(const VerilogOutline::ByName<T>& all, std::string_view name) {
  const auto found = all.find(name);
  return found == all.end() ? std::span<const T>() : found->second;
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
    names.insert(module.declarations.begin(), module.declarations.end());
  }
  return {names.begin(), names.end()};
}

}  // namespace tine
