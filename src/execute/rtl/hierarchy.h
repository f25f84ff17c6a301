// Every instance of a design's modules and blocks, and what a hierarchical name means in each.
#pragma once

#include <deque>
#include <unordered_map>

#include "execute/rtl/tree.h"

namespace tine {

class Hierarchy {
 public:
  struct Scope {
    const TreeNode* node = nullptr;  // A module, a block or the like.
    const Scope* parent = nullptr;
    const TreeNode* cell = nullptr;  // If it is an instance of a module.
    std::string path;                // "tb.lane[1].unit".
    // An array's name has all its elements, from the left. A port's has the interfaces that are connected to it.
    std::map<std::string, std::vector<const Scope*>, std::less<>> inner;
  };
  struct Place {
    const Scope* scope = nullptr;
    const TreeNode* variable = nullptr;  // Null if the place is the scope itself.
    std::string_view rest;               // The indices and members that follow the variable's name.
  };
  struct Variable {
    const Scope* scope = nullptr;  // Null stands for each that has it.
    const TreeNode* node = nullptr;
    auto operator<=>(const Variable&) const = default;
  };

  // `root` must outlive this.
  explicit Hierarchy(const TreeNode& root);
  Hierarchy(const Hierarchy&) = delete;
  Hierarchy& operator=(const Hierarchy&) = delete;

  // Of "tb.lane[1].unit.regs[2]". It may begin with a package, or with another name for the only top module.
  std::vector<Place> Find(std::string_view path) const;
  // As Verilog looks for it: in that scope, or else in the nearest one above.
  static std::vector<Place> FindFrom(const Scope& scope, std::string_view path);
  // What a statement in that scope means by it. None, if the tree lacks it.
  std::vector<Variable> Resolve(const Scope& scope, const TreeName& name) const;

  // Parents come before their children.
  const std::deque<Scope>& scopes() const { return scopes_; }
  // Null if there is none.
  const TreeNode* NodeWithId(const std::string& id) const;

 private:
  void Index(const TreeNode& node);
  void Expand(Scope& scope);
  void ConnectInterfaces(Scope& instance) const;
  // The dimensions of that variable if it is an interface, or an array of them.
  std::optional<std::vector<RtlBounds>> RangesOfInterfaces(const std::string& variable) const;

  std::unordered_map<std::string_view, const TreeNode*> by_id_;
  std::deque<Scope> scopes_;
  std::vector<const Scope*> tops_;
};

}  // namespace tine
