#include "schedule/spread.h"

namespace tine::schedule {
namespace {

constexpr std::size_t kFanOut = 2;

}  // namespace

void Spread::Give(NodeId to, const Want& want) {
  auto& [nodes, referrals] = receivers_[want.ref.hash];
  std::erase_if(nodes, [&](NodeId node) { return node == to || link_.peers().IsSuspect(node); });
  if (nodes.size() < kFanOut) {
    nodes.push_back(to);
  } else if (want.insist) {
    nodes[referrals % kFanOut] = to;
  } else {
    return link_.Tell(to, HintFor(want, Hint::Kind::kTryPeer, {.node = nodes[referrals++ % kFanOut]}));
  }
  link_.Emit(SendBlob{to, link_.run(), want.ref.hash});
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
