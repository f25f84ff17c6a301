// The lines of RTL that assign to each variable of each instance.
#pragma once

#include <set>

#include "execute/rtl/hierarchy.h"

namespace tine {

// With --hierarchical, a tree has only a wrapper for each block. This and "module.port" then stand for the lines
// inside.
inline constexpr char kMarkOfBlocksPort = '\1';

class Writers {
 public:
  // Both must outlive this.
  Writers(const DesignTree& tree, const Hierarchy& hierarchy);

  // As "cpu.v:12". If an instance's output drives it: that connection, and the assignments inside.
  // An input, inout or ref port has those outside too. See also kMarkOfBlocksPort.
  std::vector<std::string> LinesOf(std::string_view path) const;

 private:
  using Variable = Hierarchy::Variable;
  struct Write {
    const TreeReference* reference = nullptr;
    Variable source;          // Of a connection: what drives it from the other side.
    bool is_outward = false;  // That side is the outside of a port, and `reference` names it.
    auto operator<=>(const Write&) const = default;
  };

  void Add(const Hierarchy::Scope& scope, const TreeNode& statements, Variable source);
  void AddInput(const Hierarchy::Scope& instance, const TreeNode& pin);
  void Collect(Variable variable, std::string_view member, std::set<Variable>& visited,
               std::vector<std::string>& lines) const;

  const DesignTree& tree_;
  const Hierarchy& hierarchy_;
  std::map<Variable, std::set<Write>> writes_;
};

}  // namespace tine
