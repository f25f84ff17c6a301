// One member has started over empty while the others were paused, and they wake at seeded times. See H940.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "cluster/etcd/member_state.h"

namespace tine::etcd {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

// The real MemberState, with a plain model of Member's steps, of etcd's elections, and of links that keep their order.
class RivalHistories {
 public:
  RivalHistories(std::size_t seats, std::uint64_t seed) : random_(seed) {
    std::vector<MemberAddress> addresses(seats);
    for (std::size_t seat = 0; seat < seats; ++seat) addresses[seat].node = NodeId(seat);
    const milliseconds spread = Below(2) == 0ms ? 500ms : 20s;
    for (std::size_t seat = 0; seat < seats; ++seat) {
      Charter charter = Charter::Empty(seats, seat);
      charter.phase = Charter::Phase::kMember;
      charter.revision = 1;
      charter.lineage = seat == 0 ? Lineage{.founders = {99}, .restorations = 1000} : Lineage{.founders = {1, 2, 3}};
      Node& node = nodes_.emplace_back(MemberState(addresses, seat, charter, Life{seat + 1}, now_));
      node.state.OnCleared(now_);
      node.state.OnVoted(/*cluster=*/1);
      node.wakes_at = seat == 0 ? now_ : now_ + 10s + Below(spread.count());
      node.steps_at = node.wakes_at + Below(1000);
      node.inbox.resize(seats);
    }
    election_ = Below(12'000);
  }

  void Run() {
    for (const Deadline end = now_ + 90s; now_ < end; now_ += 50ms) {
      const auto is_up = [&](const Node& node) { return IsOfFirstHistory(node) && now_ >= node.wakes_at; };
      if (std::cmp_less(std::ranges::count_if(nodes_, is_up), QuorumOf(nodes_.size()))) elected_at_ = now_ + election_;
      for (Node& node : nodes_) {
        if (now_ >= node.wakes_at) Listen(node);
        if (now_ >= node.steps_at) Step(node);
      }
    }
  }

  [[nodiscard]] bool has_later_history() const { return nodes_[0].state.charter().has_log(); }
  [[nodiscard]] std::size_t CountFirstHistory() const { return std::ranges::count_if(nodes_, IsOfFirstHistory); }

 private:
  struct Node {
    MemberState state;
    bool voting = true;  // As its last step found, which may have been before the pause.
    Deadline wakes_at;
    Deadline steps_at;
    std::vector<std::deque<std::pair<Deadline, Announcement>>> inbox;  // By author.
  };

  static bool IsOfFirstHistory(const Node& node) {
    return node.state.charter().has_log() && node.state.charter().lineage.restorations == 0;
  }

  milliseconds Below(std::uint64_t bound) { return milliseconds(random_() % bound); }

  void Tell(const Node& from, Node& to, bool ask) {
    const Announcement said = from.state.Announce(from.state.charter(), from.voting, ask, now_);
    to.inbox[&from - nodes_.data()].emplace_back(now_ + Below(300), said);
  }

  void Listen(Node& node) {
    for (std::size_t seat = 0; seat < nodes_.size(); ++seat) {
      for (auto& link = node.inbox[seat]; !link.empty() && link.front().first <= now_; link.pop_front()) {
        const Announcement& said = link.front().second;
        if (node.state.Hear(said.author, said, Bytes(1), now_) && said.asks) Tell(node, nodes_[seat], /*ask=*/false);
      }
    }
  }

  void Step(Node& node) {
    MemberState& state = node.state;
    if ((!node.voting && state.IsSuperseded(now_)) || state.council(now_).NextStep() == Council::Step::kForget) {
      state.OnNewLife(Life{random_() | 1});
      state.SetCharter(Charter::Empty(nodes_.size(), random_()));
    }
    node.voting = IsOfFirstHistory(node) ? now_ > elected_at_ : state.charter().has_log();
    for (Node& other : nodes_) Tell(node, other, /*ask=*/!node.voting);
    state.OnStep(node.voting, now_);
    node.steps_at = now_ + 200ms + Below(800);
  }

  std::mt19937_64 random_;
  Deadline now_ = Deadline() + 1h;
  std::vector<Node> nodes_;
  milliseconds election_{};  // How long the first history takes to have a leader, once most of its members are awake.
  Deadline elected_at_;
};

TEST(RivalHistories, ExactlyOneIsLeftAndItHasAQuorum) {
  int later_prevailed = 0;
  constexpr int kSeeds = 300;
  for (int seed = 0; seed < kSeeds; ++seed) {
    const std::size_t seats = 3 + seed % 3 * 2;
    RivalHistories rivals(seats, seed);
    rivals.Run();
    later_prevailed += rivals.has_later_history();
    const std::size_t first = rivals.CountFirstHistory();
    EXPECT_TRUE(rivals.has_later_history() ? first == 0 : first >= QuorumOf(seats))
        << "seed " << seed << ": " << first << " of " << seats << " have the first history, and the later one is "
        << (rivals.has_later_history() ? "kept" : "gone");
  }
  EXPECT_GT(later_prevailed, 0);
  EXPECT_LT(later_prevailed, kSeeds);
}

}  // namespace
}  // namespace tine::etcd
