#include "compute/schedule/spread.h"

#include "base/rendezvous.h"

namespace tine::schedule {
namespace {

constexpr std::uint8_t kFanOut = 2;
constexpr std::uint8_t kReferralsInARow = 3;  // Then the holder sends the blob itself.
constexpr std::size_t kMostPartners = 32;
constexpr std::size_t kMostPartnersInTurn = 8;
constexpr std::size_t kBlobsPerTurn = 8;
constexpr std::size_t kBlobsWorthAConnection = 128;

}  // namespace

void Spread::Give(NodeId to, const Want& want) {
  const NodeId source = want.as_peer ? link_.self() : ChooseSource(trees_[want.ref.hash], to);
  if (source == link_.self()) return link_.Emit(SendBlob{to, link_.run(), want.ref.hash});
  link_.Tell(to, HintFor(want, Hint::Kind::kTryPeer, {.node = source}));
}

NodeId Spread::ChooseSource(Tree& tree, NodeId to) {
  const auto [entry, added] =
      tree.askers.try_emplace(to, Asker{.place = static_cast<std::uint32_t>(tree.order.size())});
  if (added) tree.order.push_back(to);
  Asker& asker = entry->second;
  std::optional<NodeId> source;
  if (asker.place >= kFanOut && asker.referrals < kReferralsInARow) {
    source = added ? FirstSource(tree, to) : AnotherSource(tree, to);
  }
  asker.referrals = source ? asker.referrals + 1 : 0;
  return asker.source = source.value_or(link_.self());
}

std::optional<NodeId> Spread::FirstSource(Tree& tree, NodeId to) {
  const auto has_room = [&](NodeId node) { return CanGive(tree, node, to) && tree.askers.at(node).copies < kFanOut; };
  while (tree.order[tree.full] != to && !has_room(tree.order[tree.full])) ++tree.full;
  const std::optional<NodeId> source = PartnerOr(tree.order[tree.full], to, has_room);
  if (source) ++tree.askers.at(*source).copies;
  return source;
}

// The earliest askers are the likeliest to have the blob by now.
std::optional<NodeId> Spread::AnotherSource(const Tree& tree, NodeId to) {
  const Asker& asker = tree.askers.at(to);
  const NodeId early =
      tree.order[std::to_underlying(KeyFor(PlacementKey{asker.referrals}, to)) % (asker.place / 4 + kFanOut)];
  return PartnerOr(early, to, [&](NodeId node) { return CanGive(tree, node, to) && node != asker.source; });
}

// A node waits only for those that asked before it, so no ring of nodes can wait for each other.
bool Spread::CanGive(const Tree& tree, NodeId node, NodeId to) const {
  const auto asker = tree.askers.find(node);
  return asker != tree.askers.end() && asker->second.place < tree.askers.at(to).place && !link_.peers().IsSuspect(node);
}

std::optional<NodeId> Spread::PartnerOr(NodeId stranger, NodeId to, const std::function<bool(NodeId)>& suits) {
  auto& [known, referrals] = circles_[to];
  const std::size_t in_turn = std::min(++referrals / kBlobsWorthAConnection + 1, kMostPartnersInTurn);
  const std::size_t turn = referrals / kBlobsPerTurn % in_turn;
  const bool wants_another = turn >= known.size() && suits(stranger) && std::ranges::count(known, stranger) == 0;
  for (std::size_t i = 0; i < known.size() && !wants_another; ++i) {
    if (const NodeId partner = known[(turn + i) % known.size()]; suits(partner)) return partner;
  }
  if (!suits(stranger)) return std::nullopt;
  for (const auto& [node, partner] : {std::pair(to, stranger), std::pair(stranger, to)}) {
    std::vector<NodeId>& partners = circles_[node].partners;
    if (partners.size() == kMostPartners) partners.erase(partners.begin());
    partners.push_back(partner);
  }
  return stranger;
}

void Spread::Park(NodeId from, const Want& want) {
  parked_[want.ref.hash][from] = want;
  link_.Tell(from, HintFor(want, Hint::Kind::kParked));
}

void Spread::OnFetchEnded(const Hash& hash, bool stored) {
  const auto parked = parked_.extract(hash);
  if (!parked) return;
  for (const auto& [node, want] : parked.mapped()) {
    if (stored) {
      Give(node, want);
    } else {
      link_.Tell(node, HintFor(want, Hint::Kind::kDenied));
    }
  }
}

}  // namespace tine::schedule
