#include "execute/rtl/writers.h"

#include <re2/re2.h>

#include <algorithm>
#include <unordered_set>

namespace tine {
namespace {

using Scope = Hierarchy::Scope;

// Whether one of the members, such as ".entry" and ".entry.tag", is the other or a part of it.
bool Overlap(std::string_view one, std::string_view other) {
  if (one.size() > other.size()) std::swap(one, other);
  return other.starts_with(one) && (one.size() == other.size() || other[one.size()] == '.');
}

bool IsWrapperOfBlock(const Scope* scope) {
  return scope != nullptr && std::ranges::binary_search(scope->node->children, "handle__V", {}, &TreeNode::name);
}

}  // namespace

Writers::Writers(const DesignTree& tree, const Hierarchy& hierarchy) : tree_(tree), hierarchy_(hierarchy) {
  for (const Scope& scope : hierarchy.scopes()) {
    Add(scope, *scope.node, {});
    // A clocking block's output has a variable of its own, which drives the signal.
    for (const TreeNode& item : scope.node->children) {
      if (item.kind == "clockingitem" && !item.children.empty()) Add(scope, item, {nullptr, &item.children.front()});
    }
    if (scope.cell == nullptr) continue;
    for (const TreeNode& pin : scope.cell->children) {
      Add(*scope.parent, pin, {&scope, hierarchy.NodeWithId(pin.target)});
      AddInput(scope, pin);
    }
  }
}

// If it is connected to an expression of several variables, that is its only assignment.
void Writers::AddInput(const Scope& instance, const TreeNode& pin) {
  const TreeNode* const port = hierarchy_.NodeWithId(pin.target);
  if (pin.kind != "pin" || port == nullptr || std::ranges::any_of(pin.references, &TreeReference::is_written)) return;
  const TreeReference& given = pin.references.front();
  const bool is_plain = pin.references.size() == 1;
  for (const Variable& outside : is_plain ? hierarchy_.Resolve(*instance.parent, given) : std::vector<Variable>(1)) {
    writes_[{&instance, port}].emplace(&given, outside, /*is_outward=*/true);
  }
}

void Writers::Add(const Scope& scope, const TreeNode& statements, Variable source) {
  for (const TreeReference& reference : statements.references) {
    if (!reference.is_written) continue;
    for (const Variable& target : hierarchy_.Resolve(scope, reference)) {
      writes_[target].emplace(&reference, source);
      if (source.scope != nullptr && source.node != nullptr && source.node->is_two_way)
        writes_[source].emplace(&reference, target, /*is_outward=*/true);
    }
  }
}

void Writers::Collect(Variable variable, std::string_view member, std::set<Variable>& visited,
                      std::vector<std::string>& lines) const {
  if (!visited.insert(variable).second) return;
  std::multimap<std::pair<std::string, std::uint32_t>, Write> by_line;
  for (const Variable& key : {variable, Variable(nullptr, variable.node)}) {
    if (!writes_.contains(key)) continue;
    for (const Write& write : writes_.at(key)) {
      const TreeReference& reference = *write.reference;
      if ((write.is_outward || Overlap(reference.member, member)) && tree_.files.contains(reference.file))
        by_line.emplace(std::pair(tree_.files.at(reference.file), reference.line), write);
    }
  }
  for (const auto& [line, write] : by_line) {
    if (!write.is_outward && IsWrapperOfBlock(variable.scope)) {
      lines.push_back(fmt::format("{}{}.{}", kMarkOfBlocksPort, variable.scope->node->name, variable.node->name));
      continue;
    }
    lines.push_back(fmt::format("{}:{}", line.first, line.second));
    const std::string& connected = write.reference->member;
    const std::string beyond = write.is_outward ? connected + std::string(member)
                                                : std::string(member.substr(std::min(member.size(), connected.size())));
    if (write.source.node != nullptr) Collect(write.source, beyond, visited, lines);
  }
}

std::vector<std::string> Writers::LinesOf(std::string_view path) const {
  static const RE2 kIndex(R"(\[[^]]*\]|#.*)");
  std::vector<std::string> lines;
  std::set<Variable> visited;
  for (const Hierarchy::Place& place : hierarchy_.Find(path)) {
    std::string member(place.rest);
    RE2::GlobalReplace(&member, kIndex, "");
    Collect({place.scope, place.variable}, member, visited, lines);
  }
  std::unordered_set<std::string> seen;
  std::erase_if(lines, [&](const std::string& line) { return !seen.insert(line).second; });
  return lines;
}

}  // namespace tine
