#include "toolchain/compiler/skip/grouping.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace tine::skip {
namespace {

// What a chunk costs, in instructions: to pass over, to wake and compare, and when its flag is mispredicted.
constexpr double kPassCost = 3;
constexpr double kRunCost = 120;
constexpr double kSurpriseCost = 60;
constexpr double kMostWeight = 2000;

// Each round merges only pairs that waste at most this much, so that the best merges come first.
constexpr double kWasteByRound[] = {0, 0, 0, 0,  0.2, 0.2, 0.6, 0.6, 1.2, 2,  2,   4,
                                    4, 6, 8, 12, 16,  24,  32,  48,  64,  96, 1e3, 1e3};
constexpr int kRoundsAlongEdges = 3;
constexpr int kNeighbours = 64;
constexpr std::size_t kMostRelatives = 100;
constexpr std::size_t kMostTries = 8;
constexpr int kMostSearchSteps = 4'000;
constexpr int kMostSearchStepsForPartners = 100'000;

// Grouping spends its time here.
[[gnu::target("popcnt"), gnu::flatten]] double ShareOf(const Activity& one, const Activity& other) {
  return static_cast<double>((one | other).count()) / static_cast<double>(one.size());
}

double Overhead(double share) { return kPassCost + (kRunCost * share) + (kSurpriseCost * std::min(share, 1 - share)); }

// Groups, with a topological order that is mended at each merge, as Pearce and Kelly do for a new edge.
class Graph {
 public:
  explicit Graph(const std::vector<Work>& statements) : nodes_(statements.size()), seen_(statements.size()) {
    for (int i = 0; i < std::ssize(statements); ++i) {
      const Work& work = statements[i];
      nodes_[i] = {i, i, work.weight, ShareOf(work.activity, work.activity), work.activity, work.after, {}, work.kin};
      for (const int earlier : work.after) nodes_[earlier].later.push_back(i);
      for (const int relative : work.kin) nodes_[relative].kin.push_back(i);
    }
  }

  // Unless another group has to run between them.
  bool Merge(int one, int other, int most_steps) {
    one = GroupOf(one);
    other = GroupOf(other);
    if (one == other) return true;
    if (nodes_[one].place > nodes_[other].place) std::swap(one, other);
    const std::optional<int> place = MakeAdjacent(one, other, most_steps);
    if (place) Absorb(one, other, *place);
    return place.has_value();
  }

  void MergeRound(double most_waste, int neighbours) {
    const std::vector<int> order = InOrder();
    for (int i = 0; i < std::ssize(order); ++i) {
      const int group = order[i];
      if (GroupOf(group) != group) continue;
      std::vector<std::pair<double, int>> offers;
      seen_[group] = ++search_;
      const auto consider = [&](int other, double closeness) {
        other = GroupOf(other);
        if (std::exchange(seen_[other], search_) == search_) return;
        if (const auto cost = CostOfMerge(group, other, closeness, most_waste)) offers.emplace_back(*cost, other);
      };
      for (const auto edges : {&Node::later, &Node::earlier, &Node::kin}) {
        const std::vector<int>& others = nodes_[group].*edges;
        for (std::size_t k = 0; k < std::min(others.size(), kMostRelatives); ++k) {
          consider(others[k], edges == &Node::kin ? 0.5 : 1);
        }
      }
      for (int k = std::max(0, i - neighbours); k < std::min<int>(i + neighbours + 1, std::ssize(order)); ++k) {
        consider(order[k], -1e-3 * std::abs(k - i));
      }
      const auto last = offers.begin() + static_cast<int>(std::min(offers.size(), kMostTries));
      std::partial_sort(offers.begin(), last, offers.end());
      for (auto offer = offers.begin(); offer != last && !Merge(group, offer->second, kMostSearchSteps);) ++offer;
    }
  }

  std::vector<std::vector<int>> Groups() {
    std::vector<std::vector<int>> members(nodes_.size());
    for (int i = 0; i < std::ssize(nodes_); ++i) members[GroupOf(i)].push_back(i);
    std::vector<std::vector<int>> groups;
    for (const int group : InOrder()) groups.push_back(std::move(members[group]));
    return groups;
  }

 private:
  struct Node {
    int group;  // Itself, or one that has absorbed it.
    int place;
    double weight;
    double share;  // Of cycles in which it is active.
    Activity activity;
    std::vector<int> earlier, later, kin;
  };

  int GroupOf(int node) {
    while (nodes_[node].group != node) node = nodes_[node].group = nodes_[nodes_[node].group].group;
    return node;
  }

  void SortByPlace(std::vector<int>& groups) const {
    std::ranges::sort(groups, {}, [&](int group) { return nodes_[group].place; });
  }

  std::vector<int> InOrder() {
    std::vector<int> groups;
    for (int i = 0; i < std::ssize(nodes_); ++i) {
      if (nodes_[i].group == i) groups.push_back(i);
    }
    SortByPlace(groups);
    return groups;
  }

  // Nothing, if they are better apart. The waste is the work that one would do only because the other is awake.
  std::optional<double> CostOfMerge(int one, int other, double closeness, double most_waste) const {
    const Node& a = nodes_[one];
    const Node& b = nodes_[other];
    const double weight = a.weight + b.weight;
    if (weight > kMostWeight) return std::nullopt;
    const double share = ShareOf(a.activity, b.activity);
    const double waste = (share * weight) - (a.share * a.weight) - (b.share * b.weight) - 1e-9;
    const double saving =
        Overhead(a.share) + Overhead(b.share) - Overhead(share) + (8 * closeness * std::min(a.share, b.share));
    if (waste > std::min({most_waste, saving, most_waste * (0.5 + (saving / 40))})) return std::nullopt;
    return waste - (closeness * (0.4 + (most_waste / 2))) + (1e-5 * weight);
  }

  // The groups placed between the two that `from` leads to along `edges`. Nothing, if one of them leads on to `to`.
  std::optional<std::vector<int>> Between(int from, int to, std::vector<int> Node::* edges, int most_steps) {
    const auto [low, high] = std::minmax(nodes_[from].place, nodes_[to].place);
    std::vector<int> found;
    ++search_;
    for (int next = -1; next < std::ssize(found); ++next) {
      for (int other : nodes_[next < 0 ? from : found[next]].*edges) {
        other = GroupOf(other);
        if (--most_steps < 0 || (other == to && next >= 0)) return std::nullopt;
        const bool is_between = nodes_[other].place > low && nodes_[other].place < high;
        if (is_between && std::exchange(seen_[other], search_) != search_) found.push_back(other);
      }
    }
    return found;
  }

  // Returns a place that both can have.
  std::optional<int> MakeAdjacent(int first, int second, int most_steps) {
    std::optional<std::vector<int>> before = Between(second, first, &Node::earlier, most_steps);
    if (!before) return std::nullopt;
    if (before->empty()) return nodes_[first].place;
    std::optional<std::vector<int>> after = Between(first, second, &Node::later, most_steps);
    if (!after) return std::nullopt;
    if (after->empty()) return nodes_[second].place;
    SortByPlace(*before);
    SortByPlace(*after);
    std::vector<int> moved = *before;
    moved.insert(moved.end(), {first, second});
    moved.insert(moved.end(), after->begin(), after->end());
    std::vector<int> places;
    for (const int group : moved) places.push_back(nodes_[group].place);
    std::ranges::sort(places);
    for (std::size_t i = 0; i < moved.size(); ++i) nodes_[moved[i]].place = places[i];
    return nodes_[first].place;
  }

  void Absorb(int keeper, int other, int place) {
    Node& kept = nodes_[keeper];
    Node& gone = nodes_[other];
    gone.group = keeper;
    kept.place = place;
    kept.weight += gone.weight;
    kept.share = ShareOf(kept.activity, gone.activity);
    kept.activity |= gone.activity;
    for (const auto edges : {&Node::earlier, &Node::later, &Node::kin}) {
      std::vector<int>& all = kept.*edges;
      all.insert(all.end(), (gone.*edges).begin(), (gone.*edges).end());
      (gone.*edges) = {};
      for (int& end : all) end = GroupOf(end);
      seen_[keeper] = ++search_;
      std::erase_if(all, [&](int end) { return std::exchange(seen_[end], search_) == search_; });
    }
  }

  std::vector<Node> nodes_;
  std::vector<int> seen_;  // By which search.
  int search_ = 0;
};

}  // namespace

std::vector<std::vector<int>> Group(const std::vector<Work>& statements) {
  Graph graph(statements);
  for (int i = 0; i < std::ssize(statements); ++i) {
    for (const int partner : statements[i].partners) graph.Merge(partner, i, kMostSearchStepsForPartners);
  }
  int round = 0;
  for (const double most_waste : kWasteByRound)
    graph.MergeRound(most_waste, round++ < kRoundsAlongEdges ? 0 : kNeighbours);
  return graph.Groups();
}

}  // namespace tine::skip
