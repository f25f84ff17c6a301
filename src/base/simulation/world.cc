#include "base/simulation/world.h"

#include <algorithm>

namespace tine::simulation {

using namespace std::chrono_literals;

bool World::RunUntil(const std::function<bool()>& condition, Duration limit) {
  const Time deadline = now_ + limit;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > deadline) {
      now_ = deadline;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    trace_ = trace_ * 0x100000001b3 + now_.count();
    event.mapped()();
  }
  return true;
}

void World::RunFor(Duration time) {
  RunUntil([] { return false; }, time);
}

void World::At(Duration delay, Action action) { events_.emplace(now_ + delay, std::move(action)); }

void World::AtNode(NodeId node, Duration delay, Action action) {
  At(delay, [this, node, meant_for = life(node), action = std::move(action)]() mutable {
    if (!up(node) || life(node) != meant_for) return;
    if (paused(node)) return AtNode(node, host(node).paused_until - now_, std::move(action));
    Execute(node, std::move(action));
  });
}

void World::Execute(NodeId node, Action action) {
  const bool shares = std::to_underlying(node) < processor_.nodes;
  processor_.steps += shares;
  if (!shares || processor_.step == Duration()) return action();
  processor_.queue.emplace_back([this, node, meant_for = life(node), action = std::move(action)] {
    if (up(node) && life(node) == meant_for) action();
  });
  if (processor_.queue.size() == 1) ServeNextStep();
}

void World::ServeNextStep() {
  At(processor_.step, [this] {
    processor_.queue.front()();
    processor_.queue.pop_front();
    if (!processor_.queue.empty()) ServeNextStep();
  });
}

bool World::Transmit(NodeId from, NodeId to, const Action& deliver, Line line) {
  ++messages_sent_;
  if (!Reaches(from, to) || !PassesFirewalls(from, to, line) || dice_.Chance(weather_.loss)) return false;
  for (int copies = 1 + dice_.Chance(weather_.duplication); copies > 0; --copies) {
    const Duration delay = 100us + dice_.Below(dice_.Chance(weather_.long_delay) ? 2'000'000us : 200us);
    At(delay, [this, to, action = deliver]() mutable { AtNode(to, {}, std::move(action)); });
  }
  return true;
}

bool World::Reaches(NodeId from, NodeId to) const {
  return std::ranges::none_of(cuts_, [&](const Cut& cut) { return cut(from, to); });
}

bool World::PassesFirewalls(NodeId from, NodeId to, Line line) {
  constexpr Duration kIdleTime = 60s;  // After which the transport closes a connection.
  if (line == Line::kEtcd || from == to) return true;
  const auto closed = [&](NodeId node) { return is_closed(node) ? &closed_ports_.at(node) : nullptr; };
  ClosedPort* receiver = closed(to);
  if (receiver == nullptr) {
    if (ClosedPort* sender = closed(from); sender != nullptr && up(to)) sender->dialled[{to, line}] = now_;
    return true;
  }
  const auto connection = receiver->dialled.find({from, line});
  if (connection == receiver->dialled.end() || connection->second + kIdleTime < now_) return false;
  connection->second = now_;
  return true;
}

void World::ClosePort(NodeId node, Duration time) { closed_ports_[node] = {now_ + time}; }

const DiskTrouble* World::disk_trouble(NodeId node) const {
  const auto found = disk_troubles_.find(node);
  return found != disk_troubles_.end() && found->second.until > now_ ? &found->second : nullptr;
}

void World::Crash(NodeId node, Duration down_for) {
  if (!up(node)) return;
  for (auto& [owner, port] : closed_ports_) {
    std::erase_if(port.dialled,
                  [&](const auto& connection) { return owner == node || connection.first.first == node; });
  }
  host(node) = {.up = false, .life = life(node) + 1};
  OnCrash(node);
  At(down_for, [=, this] {
    if (gone_.contains(node)) return;
    host(node).up = true;
    OnRestart(node);
  });
}

void World::Destroy(NodeId node) {
  gone_.insert(node);
  Crash(node, kForever);
}

void World::Pause(NodeId node, Duration time) {
  host(node).paused_until = std::max(host(node).paused_until, now_ + time);
}

void World::Partition(Cut cut, Duration time) {
  At(time, [this, entry = cuts_.insert(cuts_.end(), std::move(cut))] { cuts_.erase(entry); });
}

void World::CutOneWay(NodeId from, NodeId to, Duration time) {
  Partition([=](NodeId sender, NodeId receiver) { return sender == from && receiver == to; }, time);
}

void World::Isolate(NodeId node, Duration time) {
  Partition([=](NodeId from, NodeId to) { return from == node || to == node; }, time);
}

void World::InjectFault(std::uint32_t nodes) {
  const auto node = NodeId(dice_.Below(nodes));
  const Duration time = AnyFaultTime();
  switch (dice_.Below(4)) {
    case 0:
      return Crash(node, time);
    case 1:
      return Pause(node, time);
    case 2:
      return CutOneWay(node, NodeId(dice_.Below(nodes)), time);
    default:
      return Isolate(node, time);
  }
}

Duration World::AnyFaultTime() { return dice_.Below(1ms * (1 << (4 + dice_.Below(11)))); }

}  // namespace tine::simulation
