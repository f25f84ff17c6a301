#include "schedule/testing/compute_world.h"

namespace tine::schedule::testing {

using namespace std::chrono_literals;

ComputeWorld::ComputeWorld(std::uint64_t seed, std::uint32_t nodes, std::uint32_t slots, std::uint32_t other_hosts)
    : World(seed, nodes + other_hosts), slots_(slots), machines_(nodes) {
  for (std::uint32_t i = 0; i < nodes; ++i) ComputeWorld::OnRestart(NodeId{i});
}

bool ComputeWorld::AllForgotten() const {
  return std::ranges::all_of(machines_, [](const Machine& machine) { return !machine.node || machine.node->empty(); });
}

void ComputeWorld::Carry(NodeId from, NodeId to, simulation::Line line,
                         const std::function<void(SimulatedNode&)>& deliver) {
  const bool sent = Transmit(
      from, to,
      [=, this] {
        if (!IsListening(to)) return;
        ++traffic(to).messages_received;
        deliver(node(to));
      },
      line);
  if (sent && !(up(to) && IsListening(to)) && dice().Chance(0.5)) {
    AtNode(from, 1ms, [=, this] { node(from).Tell([&](Scheduler& scheduler) { scheduler.OnLoss(to); }); });
  }
}

Duration ComputeWorld::QueueBlob(NodeId from) {
  Machine& sender = machine(from);
  sender.link_busy_until = std::max(sender.link_busy_until, now()) + sender.time_per_blob;
  return sender.link_busy_until - now();
}

}  // namespace tine::schedule::testing
