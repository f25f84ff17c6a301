// Three schedulers compute a run while their messages are damaged, reordered and forged.

#include "compute/schedule/scheduler.h"

#include "choices.h"
#include "target.h"

namespace tine::fuzz {
namespace {

using namespace schedule;

constexpr RunId kRun{1};
constexpr std::uint32_t kNodes = 3;

class Cluster {
 public:
  explicit Cluster(Choices& choices) : choices_(choices) {
    const auto has_blob = [](RunId, const Hash& hash) { return !hash.empty(); };
    for (std::uint32_t id = 0; id < kNodes; ++id) {
      nodes_.push_back(std::make_unique<Scheduler>(Options{.self = NodeId{id}, .slots = 2, .has_blob = has_blob}));
      nodes_.back()->SetPeers({NodeId{0}, NodeId{1}, NodeId{2}});
    }
    CHECK(nodes_[0]->Lead({.run = kRun, .epoch = Epoch{1}, .resumed = choices.OneIn(4)}));
    nodes_[0]->StartRoot(kRun, Epoch{1});
  }

  void Step() {
    for (std::uint32_t id = 0; id < kNodes; ++id) CarryOutEffects(NodeId{id});
    const std::size_t kind = choices_.Below(8);
    if (kind < 3 && !in_flight_.empty()) return Deliver();
    if (kind < 5 && !attempts_.empty()) return ContinueAnAttempt();
    if (kind == 5) return Forge();
    now_ += Scheduler::kBusyTick * (1 << choices_.Below(6));
    for (const auto& node : nodes_) node->Advance(now_), node->Tick();
  }

 private:
  struct Attempt {
    NodeId node;
    AttemptId id;
    std::uint32_t children = 0;
    std::uint32_t joined = 0;
    bool waiting = false;
  };

  Scheduler& node(NodeId id) { return *nodes_[std::to_underlying(id) % kNodes]; }

  void CarryOutEffects(NodeId id) {
    std::vector<Effect> effects;
    node(id).TakeEffects(effects);
    for (const Effect& effect : effects) {
      if (const auto* send = std::get_if<Send>(&effect)) in_flight_.emplace_back(id, *send);
      if (const auto* send = std::get_if<SendSpares>(&effect)) {
        in_flight_.emplace_back(id, Send{send->to, {send->keep.ticket.run, send->keep.ticket.epoch, send->keep}});
      }
      if (const auto* start = std::get_if<StartAttempt>(&effect)) attempts_.push_back({id, start->id});
      const auto* wake = std::get_if<WakeAttempt>(&effect);
      for (Attempt& attempt : attempts_) {
        if (wake != nullptr && attempt.node == id && attempt.id.serial == wake->serial) attempt.waiting = false;
      }
    }
  }

  void Deliver() {
    std::swap(in_flight_.front(), choices_.OneOf(in_flight_));
    const auto [from, send] = in_flight_.front();
    in_flight_.pop_front();
    const Result<Message> message = Decode<Message>(choices_.Damage(Encode(send.message)), "message");
    if (message) node(send.to).OnMessage(from, *message);
  }

  void Forge() {
    const std::uint32_t to = choices_.Below(kNodes);
    const auto from = NodeId((to + 1 + choices_.Below(kNodes - 1)) % kNodes);
    const Result<Message::Body> body = choices_.Received<Message::Body>();
    if (body) node(NodeId{to}).OnMessage(from, {kRun, Epoch{1U + choices_.OneIn(8)}, *body});
  }

  // It forks once or not at all, joins, and ends.
  void ContinueAnAttempt() {
    std::swap(attempts_.back(), choices_.OneOf(attempts_));
    Attempt& attempt = attempts_.back();
    Scheduler& scheduler = node(attempt.node);
    if (attempt.waiting) return;
    if (choices_.OneIn(8)) return scheduler.Fetch(kRun, {Hash(), attempt.id.task.AncestorAt(0).Child(0)});
    if (attempt.children == 0 && (attempt.id.task.is_root() || choices_.OneIn(4))) {
      attempt.children = 6;
      return scheduler.Fork(attempt.id, std::make_shared<const ForkSpec>(attempt.id.task, 0, attempt.children));
    }
    if (attempt.joined < attempt.children) {
      const std::size_t count = scheduler.Await(attempt.id, {0, attempt.joined, attempt.children}).size();
      attempt.joined += count;
      attempt.waiting = count == 0;
      return;
    }
    scheduler.Finish(attempt.id, Answer{std::make_shared<const Bytes>()}, {Scheduler::kBusyTick});
    attempts_.pop_back();
  }

  Choices& choices_;
  Time now_{};
  std::vector<std::unique_ptr<Scheduler>> nodes_;
  std::deque<std::pair<NodeId, Send>> in_flight_;
  std::vector<Attempt> attempts_;
};

}  // namespace

void Try(ByteView input) {
  Choices choices(input);
  for (Cluster cluster(choices); !choices.done();) cluster.Step();
}

}  // namespace tine::fuzz
