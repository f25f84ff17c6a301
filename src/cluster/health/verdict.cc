#include "cluster/health/verdict.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace tine::health {
namespace {

constexpr std::size_t kDiskWitnesses = 2;
constexpr std::ptrdiff_t kMostFaultyObservers = 2;
constexpr std::size_t kLargestCoverSought = 8;  // The search takes twice as long for each.

using Graph = std::map<NodeId, std::set<NodeId>>;

std::string Names(const std::set<NodeId>& nodes) {
  std::vector<std::string> names;
  for (const NodeId node : nodes) names.push_back(tine::ToString(node));
  return fmt::format("{}", fmt::join(names, ", "));
}

// For each node, those that find `resource` of it at least that bad. Nodes that have failed have no say.
Graph Accusers(const etcd::LiveNodes& live, const Reports& reports, const Verdicts& so_far, Resource resource,
               Standing least) {
  const auto counts = [&](NodeId node) {
    const auto verdict = so_far.find(node);
    return live.contains(node) && (verdict == so_far.end() || verdict->second.standing < least);
  };
  Graph accusers;
  for (const auto& [reporter, report] : reports) {
    for (const Complaint& complaint : report.complaints) {
      if (complaint.resource == resource && complaint.standing >= least && complaint.node != reporter &&
          counts(reporter) && counts(complaint.node) && live.at(complaint.node) == complaint.incarnation) {
        accusers[complaint.node].insert(reporter);
      }
    }
  }
  return accusers;
}

Verdicts BlameDisks(const Graph& accusers, Standing standing) {
  Verdicts blamed;
  for (const auto& [node, peers] : accusers) {
    if (peers.size() < kDiskWitnesses) continue;
    blamed[node] = {standing, fmt::format("its disk {}, as seen by {}; check the disk",
                                          standing == Standing::kFailed ? "hangs" : "is slow", Names(peers))};
  }
  return blamed;
}

// A greedy vertex cover, which starts with those of `first`. Between equals, the accused goes and the accuser stays.
Verdicts BlameLinks(Graph accusers, Standing standing, const std::set<NodeId>& first = {}) {
  Graph links = accusers;
  for (const auto& [node, peers] : accusers) {
    for (const NodeId peer : peers) links[peer].insert(node);
  }
  const auto rank = [&](NodeId node) {
    return std::tuple(first.contains(node), links.at(node).size(), accusers[node].size(), node);
  };
  std::set<decltype(rank(NodeId())), std::greater<>> worst_first;
  for (const auto& [node, peers] : links) worst_first.insert(rank(node));
  Verdicts blamed;
  while (!worst_first.empty()) {
    const auto worst = links.extract(std::get<NodeId>(worst_first.extract(worst_first.begin()).value()));
    for (const NodeId peer : worst.mapped()) {
      worst_first.erase(rank(peer));
      links.at(peer).erase(worst.key());
      if (!links.at(peer).empty()) worst_first.insert(rank(peer));
    }
    blamed[worst.key()] = {
        standing, fmt::format("its links with {} are {}; check its port and the network", Names(worst.mapped()),
                              standing == Standing::kFailed ? "cut" : "slow or cut")};
  }
  return blamed;
}

// When a rack falls silent, each node that needs it accuses several of its nodes, and those accuse nobody. So the
// fewest to blame are the observers. But it is not likely that many are at fault and nobody has noticed.
Verdicts BlameLikeliest(const Graph& accusers, Standing standing) {
  Verdicts blamed = BlameLinks(accusers, standing);
  const auto is_unaccused = [&](const auto& verdict) { return !accusers.contains(verdict.first); };
  if (std::ranges::count_if(blamed, is_unaccused) <= kMostFaultyObservers) return blamed;
  const auto accused = std::views::keys(accusers);
  return BlameLinks(accusers, standing, {accused.begin(), accused.end()});
}

// Adds to `cover` at most `budget` nodes, so that it has an end of every link. False, and as it was, if none will do.
bool CompleteCover(const Graph& accusers, std::set<NodeId>& cover, std::size_t budget) {
  for (const auto& [accused, peers] : accusers) {
    const auto peer = std::ranges::find_if(peers, [&](NodeId node) { return !cover.contains(node); });
    if (cover.contains(accused) || peer == peers.end()) continue;
    if (budget == 0) return false;
    for (const NodeId end : {accused, *peer}) {
      cover.insert(end);
      if (CompleteCover(accusers, cover, budget - 1)) return true;
      cover.erase(end);
    }
    return false;
  }
  return true;
}

}  // namespace

Verdicts Weigh(const etcd::LiveNodes& live, const Reports& reports, std::size_t spare,
               const std::set<NodeId>& leaving) {
  Verdicts verdicts;
  for (const auto& [node, report] : reports) {
    if (live.contains(node) && !report.disk_failure.empty()) verdicts[node] = {Standing::kFailed, report.disk_failure};
  }
  const auto cost = [&](const Verdicts& some) -> std::size_t {
    return std::ranges::count_if(some, [&](const auto& verdict) { return !leaving.contains(verdict.first); });
  };
  const auto accept = [&](Verdicts blamed, std::size_t most) {
    const bool is_affordable = cost(blamed) <= most && cost(verdicts) + cost(blamed) <= spare;
    if (is_affordable) verdicts.merge(blamed);
    return is_affordable;
  };
  for (const Standing standing : {Standing::kFailed, Standing::kSlow}) {
    // Load makes nodes slow, but does not stop them for the length of a lease.
    const std::size_t most = standing == Standing::kFailed ? spare : live.size() / 2;
    accept(BlameDisks(Accusers(live, reports, verdicts, Resource::kDisk, standing), standing), most);
    const Graph links = Accusers(live, reports, verdicts, Resource::kLink, standing);
    if (accept(BlameLikeliest(links, standing), most)) continue;
    // The greedy choice is not always the smallest, and does not know that a node which is leaving costs nothing.
    std::set<NodeId> cover = leaving;
    const std::size_t budget = std::min({most, spare - std::min(spare, cost(verdicts)), kLargestCoverSought});
    if (CompleteCover(links, cover, budget)) accept(BlameLinks(links, standing, cover), most);
  }
  return verdicts;
}

}  // namespace tine::health
