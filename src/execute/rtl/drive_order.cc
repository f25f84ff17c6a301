#include "execute/rtl/drive_order.h"

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>
#include <numeric>

namespace tine {
namespace {

using Scope = Hierarchy::Scope;
using Variable = Hierarchy::Variable;

// Each edge leads from a variable to one that drives it.
class Drivers {
 public:
  explicit Drivers(const Hierarchy& hierarchy) : hierarchy_(hierarchy) {
    for (const Scope& scope : hierarchy.scopes()) {
      for (const TreeFlow& flow : scope.node->flows) Add(Find(scope, flow.targets), Find(scope, flow.sources));
      if (scope.cell == nullptr) continue;
      for (const TreeNode& pin : scope.cell->children) Connect(pin, scope);
    }
  }

  // Rings come in order, and within one, each variable follows those that a search from it came to first.
  std::map<Variable, std::uint32_t> Rank() && {
    const std::size_t count = numbers_.size();
    std::vector<std::size_t> ring(count), finish(count), order(count);
    std::size_t time = 0;
    boost::strong_components(graph_, ring.data());
    boost::depth_first_search(
        graph_,
        boost::visitor(boost::make_dfs_visitor(boost::stamp_times(finish.data(), time, boost::on_finish_vertex()))));
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](std::size_t each) { return std::pair(ring[each], finish[each]); });
    std::vector<std::uint32_t> ranks(count);
    for (std::uint32_t rank = 0; const std::size_t each : order) ranks[each] = ++rank;
    for (auto& [variable, number] : numbers_) number = ranks[number];
    return std::move(numbers_);
  }

 private:
  using Numbers = std::vector<std::uint32_t>;

  std::uint32_t NumberOf(const Variable& variable) {
    const auto [known, is_new] = numbers_.emplace(variable, numbers_.size());
    if (is_new) boost::add_vertex(graph_);
    return known->second;
  }

  Numbers Find(const Scope& scope, std::span<const TreeName> names) {
    Numbers found;
    for (const TreeName& name : names) {
      for (const Variable& variable : hierarchy_.Resolve(scope, name)) found.push_back(NumberOf(variable));
    }
    return found;
  }

  void Add(const Numbers& targets, const Numbers& sources) {
    for (const std::uint32_t target : targets) {
      for (const std::uint32_t source : sources) boost::add_edge(target, source, graph_);
    }
  }

  void Connect(const TreeNode& pin, const Scope& instance) {
    const TreeNode* port = hierarchy_.NodeWithId(pin.target);
    if (port == nullptr) return;
    const Numbers inside = {NumberOf({&instance, port})};
    for (const TreeReference& reference : pin.references) {
      const Numbers outside = Find(*instance.parent, {{reference}});
      reference.is_written ? Add(outside, inside) : Add(inside, outside);
    }
  }

  const Hierarchy& hierarchy_;
  std::map<Variable, std::uint32_t> numbers_;
  boost::adjacency_list<boost::vecS, boost::vecS, boost::directedS> graph_;
};

}  // namespace

DriveOrder::DriveOrder(const Hierarchy& hierarchy) : hierarchy_(hierarchy), ranks_(Drivers(hierarchy).Rank()) {}

std::uint32_t DriveOrder::RankOf(std::string_view path) const {
  for (const Hierarchy::Place& place : hierarchy_.Find(path)) {
    if (const auto found = ranks_.find({place.scope, place.variable}); found != ranks_.end()) return found->second;
  }
  return 0;
}

}  // namespace tine
