#include "execute/rtl/verilog_outline.h"

#include <algorithm>

namespace tine {
namespace {

template <class T>
std::span<const T> Named(const VerilogOutline::ByName<T>& all, std::string_view name) {
  const auto found = all.find(name);
  return found == all.end() ? std::span<const T>() : found->second;
}

template <class T>
void AddAll(const VerilogOutline::ByName<T>& added, VerilogOutline::ByName<T>& all) {
  for (const auto& [name, items] : added) std::ranges::copy(items, std::back_inserter(all[name]));
}

const VerilogOutline::Port* PortOf(const VerilogOutline::Ports& ports, const VerilogOutline::Connection& connection) {
  if (connection.port.empty()) return connection.position < ports.size() ? &ports[connection.position] : nullptr;
  const auto found = std::ranges::find(ports, connection.port, &VerilogOutline::Port::name);
  return found == ports.end() ? nullptr : &*found;
}

}  // namespace

std::vector<const VerilogOutline::Module*> VerilogOutline::WithFiles(std::vector<const Module*> modules) const {
  for (std::size_t i = 0; i < modules.size(); ++i) {
    for (const std::string& file : modules[i]->included) {
      if (HasModule(file) && std::ranges::count(modules, &modules_.at(file)) == 0)
        modules.push_back(&modules_.at(file));
    }
  }
  return modules;
}

std::vector<const VerilogOutline::Module*> VerilogOutline::Enter(const std::vector<const Module*>& modules,
                                                                 std::string_view name) const {
  std::vector<const Module*> inner;
  const auto add = [&](const Module* module) {
    if (std::ranges::count(inner, module) == 0) inner.push_back(module);
  };
  for (const Module* module : WithFiles(modules)) {
    for (const std::string& type : Named(module->instances, name)) {
      if (HasModule(type)) add(&modules_.at(type));
    }
    if (module->blocks.contains(name) || name.starts_with("genblk") || name.starts_with("unnamedblk")) add(module);
  }
  return inner;
}

std::vector<const VerilogOutline::Module*> VerilogOutline::StartOfPath(const Module& module,
                                                                       std::string_view name) const {
  std::vector<const Module*> found = Enter({&module}, name);
  if (!found.empty() || module.declarations.contains(name)) return found;
  if (HasModule(name)) return {&modules_.find(name)->second};
  for (const auto& [its_name, other] : modules_) {  // An instance in a module above.
    if (other.instances.contains(name)) found.push_back(&other);
  }
  return Enter(found, name);
}

void VerilogOutline::ResolveInterfaces() {
  ByName<std::string> meanings;
  for (const auto& [name, module] : modules_) {
    if (module.is_interface) meanings["interface"].push_back(name);
    for (const auto& [alias, types] : module.instances) {
      if (module.declarations.contains(alias)) continue;
      for (const std::string& type : types) {
        if (HasModule(type) && modules_.at(type).is_interface && !HasModule(alias)) meanings[alias].push_back(type);
      }
    }
  }
  for (auto& [name, module] : modules_) {
    for (auto& [instance, types] : module.instances) {
      for (const std::string& type : std::set(types.begin(), types.end()))
        std::ranges::copy(Named(meanings, type), std::back_inserter(types));
    }
  }
}

std::vector<const VerilogOutline::Module*> VerilogOutline::ImportedFrom(const std::vector<const Module*>& parts,
                                                                        std::string_view name) const {
  const auto declares = [&](const Module* module) { return module->declarations.contains(name); };
  std::vector<const Module*> packages;
  for (const std::string_view key : {name, std::string_view("*")}) {
    for (const Module* part : parts) {
      for (const std::string& package : Named(part->imports, key)) {
        if (HasModule(package) && std::ranges::any_of(WithFiles({&modules_.at(package)}), declares))
          packages.push_back(&modules_.at(package));
      }
    }
    if (!packages.empty()) break;
  }
  std::ranges::sort(packages);
  packages.erase(std::ranges::unique(packages).begin(), packages.end());
  return packages;
}

void VerilogOutline::ResolveImports(std::map<const Module*, Module>& resolved) const {
  std::set<std::string_view> included;
  for (const auto& [name, module] : modules_) {
    if (!name.starts_with('`')) included.insert(module.included.begin(), module.included.end());
  }
  Module unit;  // What is imported outside any module, all of them see.
  for (const auto& [name, module] : modules_) {
    if (name.starts_with('`') && !included.contains(name)) AddAll(module.imports, unit.imports);
  }
  for (const auto& [name, module] : modules_) {
    if (included.contains(name)) continue;
    const std::vector<const Module*> parts = WithFiles({&module});
    const auto packages_of = [&](std::string_view variable) -> std::vector<const Module*> {
      if (std::ranges::any_of(parts, [&](const Module* part) { return part->declarations.contains(variable); }))
        return {};
      const std::vector<const Module*> packages = ImportedFrom(parts, variable);
      return packages.empty() ? ImportedFrom({&unit}, variable) : packages;
    };
    const auto resolve = [&](auto uses) {
      for (const Module* part : parts) {
        for (const auto& [variable, items] : part->*uses) {
          for (const Module* package : packages_of(variable))
            std::ranges::copy(items, std::back_inserter((resolved[package].*uses)[variable]));
        }
      }
    };
    resolve(&Module::assignments);
    resolve(&Module::arguments);
    resolve(&Module::connections);
  }
}

void VerilogOutline::ResolvePaths() {
  ResolveInterfaces();
  ByName<const Module*> handles;  // The interfaces of any variable of that name, such as a member of a class.
  for (const auto& [name, module] : modules_) {
    for (const auto& [variable, types] : module.instances) {
      if (!module.declarations.contains(variable)) continue;
      for (const Module* type : Enter({&module}, variable)) {
        if (type->is_interface && std::ranges::count(handles[variable], type) == 0) handles[variable].push_back(type);
      }
    }
  }
  std::map<const Module*, Module> resolved;
  ResolveImports(resolved);
  for (const auto& [name, module] : modules_) {
    for (const auto& [names, line, connection, is_argument] : module.paths) {
      std::vector<const Module*> owners = StartOfPath(module, names[0]);
      std::size_t i = 1;
      for (; owners.empty() && i + 1 < names.size(); ++i)
        std::ranges::copy(Named(handles, names[i]), std::back_inserter(owners));
      for (; i + 1 < names.size() && !Enter(owners, names[i]).empty(); ++i) owners = Enter(owners, names[i]);
      for (const Module* owner : owners) {
        Module& added = resolved[owner];
        if (connection) {
          (is_argument ? added.arguments : added.connections)[names[i]].push_back(*connection);
        } else {
          added.assignments[names[i]].push_back(line);
        }
      }
    }
  }
  for (auto& [name, module] : modules_) {
    AddAll(resolved[&module].assignments, module.assignments);
    AddAll(resolved[&module].arguments, module.arguments);
    AddAll(resolved[&module].connections, module.connections);
  }
}

VerilogOutline::Variable VerilogOutline::Find(std::string_view path) const {
  Variable found;
  for (bool is_first = true; path.contains('.'); is_first = false) {
    const std::string_view scope = path.substr(0, path.find_first_of(".["));
    std::vector<const Module*> inner =
        is_first && HasModule(scope) ? std::vector{&modules_.find(scope)->second} : Enter(found.modules, scope);
    if (inner.empty()) {  // Then the rest can only be a member of a variable.
      found.name = scope;
      return found;
    }
    found.modules = std::move(inner);
    path.remove_prefix(path.find('.') + 1);
  }
  found.name = path;
  return found;
}

bool VerilogOutline::Writes(const Connection& argument) const {
  // The first and the last that each writes.
  static const std::map<std::string_view, std::pair<std::size_t, std::size_t>> kSystemTasks = {
      {"$readmemh", {1, 1}},       {"$readmemb", {1, 1}}, {"$value$plusargs", {1, 1}}, {"$sscanf", {2, SIZE_MAX}},
      {"$fscanf", {2, SIZE_MAX}},  {"$fgets", {0, 0}},    {"$fread", {0, 0}},          {"$sformat", {0, 0}},
      {"$swrite", {0, 0}},         {"$cast", {0, 0}},     {"$random", {0, 0}},         {"$urandom", {0, 0}},
      {"randomize", {0, SIZE_MAX}}};
  if (const auto found = kSystemTasks.find(argument.module); found != kSystemTasks.end())
    return argument.position >= found->second.first && argument.position <= found->second.second;
  return std::ranges::any_of(Named(subroutines_, argument.module), [&](const Ports& ports) {
    const Port* port = PortOf(ports, argument);
    return port != nullptr && port->is_written;
  });
}

std::vector<std::string> VerilogOutline::AssignmentsIn(
    const Module& module, std::string_view name, std::set<std::pair<const Module*, std::string_view>>& visited) const {
  std::vector<std::string> lines;
  if (!visited.emplace(&module, name).second) return lines;
  std::ranges::copy(Named(module.assignments, name), std::back_inserter(lines));
  for (const Connection& argument : Named(module.arguments, name)) {
    if (Writes(argument)) lines.push_back(argument.line);
  }
  for (const std::string& file : module.included) {
    if (HasModule(file)) std::ranges::copy(AssignmentsIn(modules_.at(file), name, visited), std::back_inserter(lines));
  }
  for (const std::string_view key : {name, std::string_view(".*")}) {
    const bool has_writer = !lines.empty();
    for (const Connection& connection : Named(module.connections, key)) {
      if (!HasModule(connection.module)) continue;
      const Module& of = modules_.at(connection.module);
      // An instance's signal of the same name need not be a port; but a macro may hide that it is.
      if (key != name && (std::ranges::count(connection.others, name) != 0 ||
                          (has_writer && std::ranges::count(of.ports, name, &Port::name) == 0)))
        continue;
      const Port* port = PortOf(of.ports, connection);
      const std::string_view inside = port != nullptr ? port->name : connection.port;
      const std::vector<std::string> inner = AssignmentsIn(of, key == name ? inside : name, visited);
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
