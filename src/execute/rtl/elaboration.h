// What Verilator made of a design's variables: their types, and the lines that assign to them.
#pragma once

#include "execute/rtl/drive_order.h"
#include "execute/rtl/writers.h"

namespace tine {

class Elaboration {
 public:
  // Both are outermost first. A member of a struct has the unpacked dimensions of the struct too.
  struct Shape {
    std::vector<RtlBounds> unpacked;
    std::vector<RtlBounds> packed;
    bool ends_in_struct = false;  // Which has a last packed dimension that is not listed, down to 0.
    std::uint64_t bits = 0;       // Of each word.
  };
  // Where an element or a member lies.
  struct Part {
    std::string_view variable;
    std::string_view word;  // The outermost packed value that has it, which may be itself.
    std::uint64_t lowest_bit = 0;
    bool may_be_a_bit = false;  // Its last index may instead count the bits of the array, from 0.
    Shape shape;
  };

  explicit Elaboration(DesignTree tree) : tree_(std::move(tree)), hierarchy_(tree_.root), writers_(tree_, hierarchy_) {}

  // Of "tb.lane[1].unit.regs", or of a part such as "tb.entries[2].tag". Nothing, if the tree does not have it.
  std::optional<Part> PartAt(std::string_view path) const;
  std::optional<Shape> ShapeOf(std::string_view path) const;
  std::vector<std::string> LinesOf(std::string_view path) const;
  std::uint32_t DriveRankOf(std::string_view path) const;
  bool IsInterface(std::string_view path) const;
  // Of that instance. Empty if the tree does not have it.
  std::string ModuleOf(std::string_view path) const;
  // Each output port that is connected, with the variable outside if that is just the same bits, or else "".
  std::map<std::string, std::string> Outputs() const;
  // Of all variables, in order.
  std::vector<std::string> DeclaredNames() const;
  // Whether this Verilator replaces arrays and structs by their elements and members, named as in the RTL.
  bool decomposes() const { return tree_.version >= 5054; }

 private:
  // The type that `node` has or stands for. Null if the tree lacks it.
  const TreeNode* TypeOf(const TreeNode& node) const;
  std::optional<Shape> ShapeOfType(const TreeNode* type) const;
  // Takes an index or a member from `rest`, and gives its type. Null if `type` has no such part.
  const TreeNode* TakePart(const TreeNode& type, std::string_view& rest, Part& part) const;

  DesignTree tree_;
  Hierarchy hierarchy_;
  Writers writers_;
  DriveOrder drive_order_{hierarchy_};
};

}  // namespace tine
