// The lines of RTL that assign to a variable. It expands no macro: see verilog_macros.h.
#pragma once

#include <map>
#include <set>

#include "execute/rtl/design.h"

namespace tine {

class VerilogOutline {
 public:
  struct Connection {
    std::string module;  // Or a task or function.
    std::string port;    // Empty, if it is by position.
    std::size_t position = 0;
    std::string line;
    std::vector<std::string> others;  // Of a ".*": the ports that its instance connects by name.
  };
  struct Port {
    std::string name;
    bool is_written = false;  // As an output is.
  };
  // An assignment to "a.b.c", which may be a member of a variable or a variable of another module.
  struct PathAssignment {
    std::vector<std::string> names;
    std::string line;
    std::optional<Connection> connection;  // If it is only given to a port or a call, which may write it.
    bool is_argument = false;
  };
  using Ports = std::vector<Port>;
  template <class T>
  using ByName = std::map<std::string, std::vector<T>, std::less<>>;
  struct Module {
    std::set<std::string, std::less<>> declarations;
    ByName<std::string> assignments;            // Their lines.
    ByName<std::string> instances;              // Their modules; or a variable's type, which may be an interface.
    ByName<Connection> connections;             // By the signal, or by ".*".
    std::set<std::string, std::less<>> blocks;  // With clocking blocks and modports.
    ByName<Connection> arguments;               // Of calls, by the variable.
    std::vector<std::string> included;          // Files, as modules.
    ByName<std::string> imports;                // Their packages, by the name or by "*".
    std::vector<PathAssignment> paths;
    Ports ports;
    bool is_interface = false;
  };
  // A variable, with each module that it may be in. Valid until the next Add.
  struct Variable {
    std::vector<const Module*> modules;
    std::string name;
    auto operator<=>(const Variable&) const = default;
  };

  void Add(std::string_view file_name, std::string_view source);
  // After the last Add: gives each assignment by a hierarchical or imported name to the module that has the variable.
  void ResolvePaths();

  // `path` starts with a top module or a package.
  Variable Find(std::string_view path) const;
  // As "cpu.v:12". If an instance's output drives it: that connection, and the assignments inside.
  std::vector<std::string> AssignmentsTo(const Variable& variable) const;

  bool HasModule(std::string_view name) const { return modules_.contains(name); }
  std::vector<std::string> DeclaredNames() const;

 private:
  // Those, and all the files that they include.
  std::vector<const Module*> WithFiles(std::vector<const Module*> modules) const;
  // Those in which the scope `name` of one of `modules` lies. None, if that is not known.
  std::vector<const Module*> Enter(const std::vector<const Module*>& modules, std::string_view name) const;
  // What the first name of a path in `module` stands for. None, if it is a variable.
  std::vector<const Module*> StartOfPath(const Module& module, std::string_view name) const;
  // Gives each generic port, and each variable of a typedef's type, the interfaces that it may stand for.
  void ResolveInterfaces();
  // The packages from which `parts` import the variable `name`.
  std::vector<const Module*> ImportedFrom(const std::vector<const Module*>& parts, std::string_view name) const;
  void ResolveImports(std::map<const Module*, Module>& resolved) const;
  bool Writes(const Connection& argument) const;
  std::vector<std::string> AssignmentsIn(const Module& module, std::string_view name,
                                         std::set<std::pair<const Module*, std::string_view>>& visited) const;

  std::map<std::string, Module, std::less<>> modules_;  // "`FILE" has what is outside any in that file.
  ByName<Ports> subroutines_;
};

}  // namespace tine
