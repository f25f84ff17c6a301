#include "compute/schedule/testing/compute_world.h"

namespace tine::schedule::testing {

using namespace std::chrono_literals;

ComputeWorld::ComputeWorld(std::uint64_t seed, std::uint32_t nodes, std::uint32_t slots, std::uint32_t other_hosts)
    : World(seed, nodes + other_hosts), slots_(slots), machines_(nodes) {
  for (std::uint32_t i = 0; i < nodes; ++i) ComputeWorld::OnRestart(NodeId{i});
}

void ComputeWorld::LimitWaitingRemakes(std::size_t most) {
  most_waiting_remakes_ = most;
  for (std::uint32_t i = 0; i < node_count(); ++i) OnRestart(NodeId{i});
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

Duration ComputeWorld::MoveBulk(NodeId from, NodeId to, std::uint64_t size_bytes) {
  traffic(from).bulk.sent_bytes += size_bytes;
  traffic(to).bulk.received_bytes += size_bytes;
  Time& busy_until = machine(from).bulk_busy_until;
  busy_until = std::max(busy_until, now()) + TimeToMove(size_bytes);
  return busy_until - now() + std::chrono::milliseconds(2);
}

}  // namespace tine::schedule::testing
