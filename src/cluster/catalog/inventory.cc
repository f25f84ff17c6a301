#include "cluster/catalog/inventory.h"

#include "base/memory/budget.h"

namespace tine {
namespace {

constexpr std::size_t kMostRootsPerQuestion = 8192;

// These take a thirty-second of --memory at most. A copy that is left out is never likely.
std::size_t MostRoots() { return BufferBytes(16 << 20) / 8; }

}  // namespace

void Inventory::Note(const RunEntry& entry, const ClusterView& view) {
  std::size_t count = 0;
  for (const auto& [node, holder] : holders_) count += holder.roots.size();
  for (const Part& part : entry.parts) {
    for (const Member& member : part.holders) {
      const auto live = view.live.find(member.node);
      // A damaged copy may well have its root.
      if (live == view.live.end() || member.incarnation == live->second || member.incarnation == kUnproven) continue;
      Holder& holder = holders_[member.node];
      if (std::exchange(holder.incarnation, live->second) != live->second) holder.roots.clear();
      if (count < MostRoots() || holder.roots.contains(part.file.root)) holder.roots[part.file.root].is_noted = true;
    }
  }
}

std::vector<Inventory::Question> Inventory::TakeQuestions() {
  std::vector<Question> questions;
  for (auto& [node, holder] : holders_) {
    std::erase_if(holder.roots, [](const auto& root) { return !root.second.is_noted; });
    Question question{{node, holder.incarnation}};
    for (auto& [hash, root] : holder.roots) {
      root.is_noted = false;
      if (root.finding == Finding::kNone && question.roots.size() < kMostRootsPerQuestion)
        question.roots.push_back(hash);
    }
    if (!question.roots.empty() && !std::exchange(holder.is_being_asked, true))
      questions.push_back(std::move(question));
  }
  std::erase_if(holders_, [](const auto& one) { return one.second.roots.empty() && !one.second.is_being_asked; });
  return questions;
}

void Inventory::OnAnswer(const Question& question, const Result<std::vector<Hash>>& lacking) {
  Holder& holder = holders_.at(question.holder.node);
  holder.is_being_asked = false;
  if (!lacking || holder.incarnation != question.holder.incarnation) return;
  const auto find = [&](const Hash& hash, Finding finding) {
    if (const auto root = holder.roots.find(hash); root != holder.roots.end()) root->second.finding = finding;
  };
  for (const Hash& hash : question.roots) find(hash, Finding::kHasIt);
  for (const Hash& hash : *lacking) find(hash, Finding::kLacksIt);
}

bool Inventory::IsAsking(NodeId node) const {
  const auto holder = holders_.find(node);
  return holder != holders_.end() && holder->second.is_being_asked;
}

Inventory::Finding Inventory::FindingOf(const Hash& root, const Member& member, const ClusterView& view,
                                        const std::set<NodeId>& lost) const {
  if (member.incarnation == kUnproven) return Finding::kLacksIt;
  if (view.IsLive(member)) return Finding::kHasIt;
  if (!view.live.contains(member.node)) return lost.contains(member.node) ? Finding::kNone : Finding::kHasIt;
  const auto holder = holders_.find(member.node);
  if (holder == holders_.end() || !view.IsLive({member.node, holder->second.incarnation})) return Finding::kNone;
  const auto found = holder->second.roots.find(root);
  return found == holder->second.roots.end() ? Finding::kNone : found->second.finding;
}

Inventory::Estimate Inventory::EstimateOf(const Part& part, const ClusterView& view,
                                          const std::set<NodeId>& lost) const {
  Estimate estimate{0, 0};
  for (const Member& member : part.holders) {
    const Finding finding = FindingOf(part.file.root, member, view, lost);
    estimate.likely += finding == Finding::kHasIt;
    estimate.possible += finding != Finding::kLacksIt;
  }
  return {std::min(estimate.likely, kCopies), std::min(estimate.possible, kCopies)};
}

}  // namespace tine
