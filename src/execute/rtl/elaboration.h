// The types that Verilator gave a design's variables, once it had expanded each macro and parameter.
#pragma once

#include <istream>
#include <unordered_map>

#include "execute/rtl/design.h"

namespace tine {

// A scope, a variable or a type of Verilator's tree. Statements and expressions are left out.
struct TreeNode {
  std::string kind;  // In lower case, as in "var".
  std::string name;
  std::string id;
  std::string target;  // The id of its type, its elements' type or its module.
  std::optional<RtlVariable::Bounds> range;
  std::vector<TreeNode> children;  // In order of name.
};

// Of what --xml-only and --json-only write.
Result<TreeNode> ReadXmlTree(std::istream& text);
Result<TreeNode> ReadJsonTree(std::istream& text);

class Elaboration {
 public:
  // Both are outermost first. A member of a struct has the unpacked dimensions of the struct too.
  struct Shape {
    std::vector<RtlVariable::Bounds> unpacked;
    std::vector<RtlVariable::Bounds> packed;
    bool ends_in_struct = false;  // Which has a last packed dimension that is not listed, down to 0.
    bool operator==(const Shape&) const = default;
  };

  Elaboration() = default;
  // Paths begin with `other_name_of_top`, unless that is empty.
  Elaboration(TreeNode root, std::string other_name_of_top);
  Elaboration(Elaboration&&) = default;
  Elaboration& operator=(Elaboration&&) = default;

  // Of "tb.lane[1].unit.regs", or of a part such as "tb.entries[2].tag". Nothing, if the tree does not have it.
  std::optional<Shape> ShapeOf(std::string_view path) const;

 private:
  void Index(const TreeNode& node);
  std::optional<Shape> Within(const TreeNode& scope, std::string_view path) const;
  // `rest` is what follows the node's own name.
  std::optional<Shape> From(const TreeNode& node, std::string_view rest) const;
  std::optional<Shape> FromTarget(const TreeNode& node, std::string_view rest) const;
  std::optional<Shape> InAnyInterface(std::string_view rest) const;

  TreeNode root_;
  std::string other_name_of_top_;
  const TreeNode* top_ = nullptr;  // Only if it has another name.
  std::unordered_map<std::string, const TreeNode*> by_id_;
};

}  // namespace tine
