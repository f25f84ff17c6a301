// Verilator's tree of a design, as it stands once each macro, parameter and generate block is expanded and each name is
// linked, and before anything is optimised. See journal/rtl-from-verilator.md.
#pragma once

#include <map>

#include "execute/rtl/design.h"

namespace tine {

// How a statement names a variable.
struct TreeName {
  std::string variable;  // Its id.
  std::string name;
  std::string path;                // What comes before that, as "tb.unit".
  bool is_through_handle = false;  // Then it may be any instance's.
  TINE_FIELDS(variable, name, path, is_through_handle)
  auto operator<=>(const TreeName&) const = default;
};

// An assignment, and what can change its result within one instant.
struct TreeFlow {
  std::vector<TreeName> targets;
  std::vector<TreeName> sources;
  bool is_delayed = false;  // Then only the events that it waits for can.
  TINE_FIELDS(targets, sources, is_delayed)
};

// A use of a variable: one that writes it, or that connects it to a port.
struct TreeReference : TreeName {
  std::string member;  // What follows it, as ".tag", if it is an unpacked struct.
  bool is_written = false;
  std::optional<std::int32_t> position;  // Of the element that a constant selects, from the lowest.
  std::string file;                      // Its letters.
  std::uint32_t line = 0;
  TINE_FIELDS(variable, name, path, member, is_written, is_through_handle, position, file, line)
};

// A scope, a variable, a connection or a type. Of statements and expressions, only the references and the
// flows are left.
struct TreeNode {
  std::string kind;  // In lower case, as in "var".
  std::string name;
  std::string id;
  std::string target;  // The id of its type, its elements' type, its module or its port.
  bool is_packed = false;
  bool is_two_way = false;  // An inout or ref port, which is one with what it is connected to.
  std::vector<RtlBounds> ranges;
  std::vector<TreeReference> references;
  std::vector<TreeNode> children;  // In order of name, but for a type's members.
  std::vector<TreeFlow> flows;
  TINE_FIELDS(kind, name, id, target, is_packed, is_two_way, ranges, references, children, flows)
};

struct DesignTree {
  TreeNode root;
  std::map<std::string, std::string> files;  // As much of each one's path as tells it apart, by its letters.
  std::uint32_t version = 0;                 // Of the Verilator, as 5006.
  TINE_FIELDS(root, files, version)
};

// The options that make that Verilator write its tree beside its C++.
std::vector<std::string> OptionsForTree(std::uint32_t version);
// From the folder that it then wrote.
Result<DesignTree> ReadTree(const std::filesystem::path& folder, std::uint32_t version);
// The file under `folder` whose name ends so. Empty if there is none.
std::filesystem::path FileEndingWith(const std::filesystem::path& folder, std::string_view ending);

}  // namespace tine
