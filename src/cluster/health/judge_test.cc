#include "cluster/health/judge.h"

#include <gmock/gmock.h>

#include <functional>

namespace tine::health {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Duration kLease = 5s;
constexpr Duration kStep = 20ms;
constexpr Duration kLongestProbe = 4s;

// Judges, with a network and disks that the test describes, and a perfect etcd.
class Cluster {
 public:
  explicit Cluster(std::uint32_t nodes) : disk_waits(nodes, 2ms) {
    for (std::uint32_t id = 0; id < nodes; ++id) {
      judges_.push_back({Judge(NodeId{id}, kLease)});
      live[NodeId{id}] = etcd::Incarnation{1};
    }
    Publish();
  }

  void Run(Duration time) {
    for (const Time end = now_ + time; now_ < end; now_ += kStep) {
      while (!endings_.empty() && endings_.begin()->first <= now_) endings_.extract(endings_.begin()).mapped()();
      const Reports before = reports_;
      for (std::uint32_t id = 0; id < judges_.size(); ++id) {
        if (now_ >= judges_[id].next_tick && !paused.contains(id)) Tick(id);
      }
      if (reports_ != before) Publish();
    }
  }

  Judge::Request Send(std::uint32_t from, std::uint32_t to, Judge::Temper temper = Judge::Temper::kPatient,
                      Judge::Need need = Judge::Need::kThisNode) {
    judges_[from].next_tick = now_;
    return judge(from).OnSent(NodeId{to}, now_, temper, need);
  }

  void Publish() {
    const Verdicts verdicts = Weigh(live, reports_, live.size() - 3);
    std::map<std::uint32_t, Standing> next;
    for (const auto& [node, verdict] : verdicts) next[std::to_underlying(node)] = verdict.standing;
    changes += std::exchange(standings, next) != next;
    for (Member& member : judges_) {
      member.judge.SetCluster(live, reports_, verdicts, now_);
      member.next_tick = now_;
    }
  }

  Judge& judge(std::uint32_t id) { return judges_[id].judge; }

  etcd::LiveNodes live;
  std::vector<Duration> disk_waits;
  std::set<std::uint32_t> paused;
  std::set<std::uint32_t> drop_large;
  std::function<Duration(std::uint32_t from, std::uint32_t to)> round_trip = [](auto, auto) { return kStep; };

  std::map<std::uint32_t, Standing> standings;
  std::size_t changes = 0;  // Of `standings`.
  std::size_t probes = 0;
  std::size_t reports_written = 0;
  std::vector<Judge::GivenUp> given_up;

 private:
  struct Member {
    Judge judge;
    Time next_tick;
  };

  void Tick(std::uint32_t id) {
    const Judge::Due due = judge(id).Tick(now_);
    judges_[id].next_tick = now_ + due.sleep;
    given_up.insert(given_up.end(), due.given_up.begin(), due.given_up.end());
    probes += due.probes.size();
    for (const Judge::Probe& probe : due.probes) {
      const std::uint32_t to = std::to_underlying(probe.node);
      const bool is_lost = paused.contains(to) || (probe.large && (drop_large.contains(to) || drop_large.contains(id)));
      const Duration takes = is_lost ? kLongestProbe : std::min(round_trip(id, to), kLongestProbe);
      endings_.emplace(now_ + takes, [=, this] {
        const Judge::Answer answer{disk_waits[to], disk_waits[id]};
        judge(id).OnProbeEnded(probe.node, takes < kLongestProbe ? std::optional(answer) : std::nullopt, now_);
      });
    }
    const Report report{judge(id).Complaints(now_)};
    reports_written += std::exchange(reports_[NodeId{id}], report) != report;
    if (report == Report()) reports_.erase(NodeId{id});
  }

  Time now_ = Time() + 1h;
  std::vector<Member> judges_;
  Reports reports_;
  std::multimap<Time, std::function<void()>> endings_;
};

auto Cut(std::function<bool(std::uint32_t from, std::uint32_t to)> is_cut) {
  return [=](std::uint32_t from, std::uint32_t to) { return is_cut(from, to) ? kLongestProbe : kStep; };
}

TEST(Judge, WaitsForANodeThatAnswersProbes) {
  Cluster cluster(5);
  cluster.Send(0, 3);
  std::size_t probes = 0;
  cluster.round_trip = [&](std::uint32_t from, std::uint32_t to) {
    probes += from == 0 && to == 3;
    return kStep;
  };
  for (int second = 0; second < 60; ++second) {
    cluster.Run(1s);
    ASSERT_GT(std::exchange(probes, 0), 0) << second;
  }
  EXPECT_THAT(cluster.given_up, IsEmpty());
  EXPECT_EQ(cluster.reports_written, 0);
}

TEST(Judge, ProbesAFewAtATimeOfManyLostPeersButAtOnceOneThatIsWaitedFor) {
  constexpr std::uint32_t kNodes = 400;
  Time now = Time() + 1h;
  etcd::LiveNodes live;
  for (std::uint32_t id = 0; id < kNodes; ++id) live[NodeId{id}] = etcd::Incarnation{1};
  Judge judge(NodeId{0}, kLease);
  judge.SetCluster(live, {}, {}, now);
  for (std::uint32_t id = 1; id < kNodes; ++id) judge.OnLoss(NodeId{id});
  judge.Suspect(NodeId{kNodes - 1}, now);
  std::set<NodeId> probed;
  for (const Time end = now + 10s; now < end; now += Judge::kTick) {
    const Judge::Due due = judge.Tick(now);
    ASSERT_LE(due.probes.size(), 10);
    for (const Judge::Probe& probe : due.probes) {
      probed.insert(probe.node);
      judge.OnProbeEnded(probe.node, Judge::Answer(), now + 1ms);
    }
    ASSERT_THAT(probed, Contains(NodeId{kNodes - 1}));
  }
  EXPECT_EQ(probed.size(), kNodes - 1);
}

// A judge of n1, to which it has a late request.
class LateRequest : public testing::Test {
 protected:
  LateRequest() { judge_.OnSent(kPeer, now_, Judge::Temper::kPatient, Judge::Need::kThisNode); }

  Judge::Due Tick() { return judge_.Tick(now_ += Judge::kTick); }
  Judge::Probe AwaitProbe() {
    while (true) {
      if (const Judge::Due due = Tick(); !due.probes.empty()) return due.probes[0];
    }
  }
  // From now, while the peer's other messages keep coming.
  Duration TimeUntilGivenUp() {
    const Time start = now_;
    while (Tick().given_up.empty()) contact_.heard = now_;
    return now_ - start;
  }

  static constexpr NodeId kPeer{1};
  Time now_ = Time() + 1h;
  Contact contact_;
  Judge judge_{NodeId{0}, kLease, [this](NodeId /*node*/) { return contact_; }};
};

TEST_F(LateRequest, IsLookedIntoOverTheOpenConnectionAndAnyTrafficIsProofOfLife) {
  EXPECT_FALSE(AwaitProbe().dials);
  EXPECT_EQ(TimeUntilGivenUp(), 2100ms);
}

TEST_F(LateRequest, ThatWaitsForAConnectionIsNotExcusedByTraffic) {
  contact_.is_connecting = true;
  EXPECT_TRUE(AwaitProbe().dials);
  EXPECT_EQ(TimeUntilGivenUp(), 700ms);
}

TEST(Judge, GivesUpOnASlowLinkOnlyOnce) {
  Cluster cluster(3);
  cluster.round_trip = [](auto, auto) { return 2s; };
  cluster.Send(0, 1);
  cluster.Run(3s);
  ASSERT_EQ(cluster.given_up.size(), 1);
  cluster.Send(0, 1);
  cluster.Run(10s);
  EXPECT_EQ(cluster.given_up.size(), 1);
}

TEST(Judge, GivesUpSoonerInHasteButOnOneNodeOnly) {
  Cluster cluster(9);
  cluster.paused = {3, 4};
  cluster.Send(0, 3);
  const Judge::Request hasty = cluster.Send(0, 3, Judge::Temper::kHasty);
  cluster.Send(0, 4, Judge::Temper::kHasty);
  cluster.Run(500ms + kStep);
  EXPECT_THAT(cluster.given_up, ElementsAre(Judge::GivenUp{hasty}));
}

TEST(Judge, ANodeIsSilentUntilItAnswersAndASecondPauseIsNoticedAsSoonAsTheFirst) {
  Cluster cluster(9);
  for (std::size_t pauses = 1; pauses <= 2; ++pauses) {
    cluster.round_trip = [](auto, std::uint32_t to) { return to == 4 ? 3s : kStep; };
    cluster.Send(0, 4);
    cluster.Run(1100ms);
    EXPECT_EQ(cluster.given_up.size(), pauses);
    EXPECT_THAT(cluster.judge(0).silent(), ElementsAre(NodeId{4}));
    cluster.round_trip = [](auto, auto) { return kStep; };
    cluster.Run(3s);
    EXPECT_THAT(cluster.judge(0).silent(), IsEmpty());
  }
}

TEST(Judge, GivesUpOnAHungDiskUnlessTheSenderKnewOfItAndNeedsThatNode) {
  Cluster cluster(9);
  cluster.disk_waits[4] = 1h;
  const Judge::Request early = cluster.Send(0, 4);
  cluster.Run(2s);
  EXPECT_THAT(cluster.given_up, ElementsAre(Judge::GivenUp{early, Resource::kDisk}));
  ASSERT_THAT(cluster.standings, ElementsAre(Pair(4, Standing::kFailed)));
  cluster.Send(0, 4);
  const Judge::Request write = cluster.Send(0, 4, Judge::Temper::kPatient, Judge::Need::kAnyNode);
  cluster.Run(60s);
  EXPECT_THAT(cluster.given_up, ElementsAre(testing::_, Judge::GivenUp{write, Resource::kDisk}));
}

TEST(Judge, GivesUpOnAHungDiskWhoseNodeLosesItsLeaseBeforeAnyVerdict) {
  Cluster cluster(9);
  cluster.disk_waits[4] = 1h;
  const Judge::Request write = cluster.Send(0, 4, Judge::Temper::kPatient, Judge::Need::kAnyNode);
  cluster.live.erase(NodeId{4});
  cluster.Publish();
  cluster.Send(0, 4);  // It may have the last copy.
  cluster.Run(10s);
  EXPECT_THAT(cluster.given_up, ElementsAre(Judge::GivenUp{write, Resource::kDisk}));
}

TEST(Judge, GivesUpOnAHungDiskThoughItsOwnHangsToo) {
  Cluster cluster(5);
  cluster.disk_waits[0] = cluster.disk_waits[4] = 1h;
  const Judge::Request write = cluster.Send(0, 4, Judge::Temper::kPatient, Judge::Need::kAnyNode);
  cluster.Run(10s);
  EXPECT_THAT(cluster.given_up, ElementsAre(Judge::GivenUp{write, Resource::kDisk}));
}

TEST(Judge, GivesUpOnANodeThatHasFailedThoughItsOwnProbesPass) {
  Cluster cluster(7);
  const Judge::Request write = cluster.Send(0, 4, Judge::Temper::kPatient, Judge::Need::kAnyNode);
  cluster.round_trip = [](auto from, auto) { return from == 4 ? Duration(1h) : kStep; };
  cluster.Run(15s);
  ASSERT_THAT(cluster.standings, ElementsAre(Pair(4, Standing::kFailed)));
  cluster.Send(0, 4);  // It may have the last copy.
  cluster.Run(15s);
  EXPECT_THAT(cluster.given_up, ElementsAre(Judge::GivenUp{write, Resource::kLink}));
}

TEST(Judge, KeepsOutANodeThatDropsOnlyLargePackets) {
  Cluster cluster(7);
  cluster.Run(10s);
  cluster.drop_large = {3};
  cluster.Run(20s);
  ASSERT_THAT(cluster.standings, ElementsAre(Pair(3, Standing::kFailed)));
  cluster.changes = 0;
  cluster.Run(200s);
  EXPECT_EQ(cluster.changes, 0);
}

TEST(Judge, WaitsForAHungDiskThatTheClusterCannotDoWithout) {
  Cluster cluster(3);
  cluster.disk_waits[1] = 1h;
  cluster.Send(0, 1);
  cluster.Run(10s);
  EXPECT_THAT(cluster.given_up, IsEmpty());
  EXPECT_THAT(cluster.standings, IsEmpty());
}

TEST(Judge, ADiskOrALinkThatIsOnlySlowNeverFails) {
  Cluster cluster(9);
  cluster.disk_waits[2] = 200ms;
  cluster.round_trip = [](std::uint32_t from, std::uint32_t to) { return from == 6 || to == 6 ? 400ms : kStep; };
  cluster.Run(60s);
  EXPECT_THAT(cluster.standings, ElementsAre(Pair(2, Standing::kSlow), Pair(6, Standing::kSlow)));
}

TEST(Judge, BlamesNobodyWhenAllAreSlow) {
  Cluster cluster(9);
  cluster.Run(10s);
  cluster.disk_waits.assign(9, 3s);
  cluster.round_trip = [](auto, auto) { return 600ms; };
  cluster.Run(60s);
  EXPECT_THAT(cluster.standings, IsEmpty());
}

TEST(Judge, OneFastDiskDoesNotMakeTheRestSlow) {
  Cluster cluster(9);
  cluster.disk_waits.assign(9, 100ms);
  cluster.disk_waits[0] = 1ms;
  cluster.Run(60s);
  EXPECT_EQ(cluster.changes, 0);
}

TEST(Judge, BlamesTheNodeThatCannotBeDialledOrCannotDial) {
  for (const bool deaf : {true, false}) {
    for (std::uint32_t bad = 0; bad < 9; ++bad) {
      Cluster cluster(9);
      cluster.round_trip = Cut([=](std::uint32_t from, std::uint32_t to) { return (deaf ? to : from) == bad; });
      cluster.Run(15s);
      ASSERT_THAT(cluster.standings, ElementsAre(Pair(bad, Standing::kFailed)));
      const std::size_t changes = cluster.changes;
      cluster.Run(5min);
      EXPECT_EQ(cluster.changes, changes);
    }
  }
}

TEST(Judge, LeavesNodesThatAllReachEachOtherAfterAnyPartialCut) {
  constexpr std::uint32_t kNodes = 7;
  // n0 reaches all. Each of the others is on one side or the other.
  for (unsigned sides = 2; sides < 1 << kNodes; sides += 2) {
    const auto is_cut = [=](std::uint32_t a, std::uint32_t b) {
      return a != 0 && b != 0 && (sides >> a ^ sides >> b) & 1;
    };
    Cluster cluster(kNodes);
    cluster.round_trip = Cut(is_cut);
    cluster.Run(20s);
    ASSERT_LE(cluster.standings.size(), kNodes / 2) << sides;
    for (std::uint32_t a = 0; a < kNodes; ++a) {
      for (std::uint32_t b = 0; b < kNodes; ++b) {
        ASSERT_TRUE(!is_cut(a, b) || cluster.standings.contains(a) || cluster.standings.contains(b)) << sides;
      }
    }
  }
}

TEST(Judge, ANodeThatWasPausedBlamesNobody) {
  Cluster cluster(9);
  cluster.round_trip = [](std::uint32_t from, auto) { return from == 0 ? 3s : kStep; };
  cluster.Send(0, 5);
  cluster.Run(300ms);
  cluster.paused = {0};
  cluster.round_trip = [](auto, auto) { return kStep; };
  cluster.Run(2500ms);
  cluster.paused = {};
  cluster.Run(100ms);
  EXPECT_THAT(cluster.given_up, IsEmpty());
  EXPECT_THAT(cluster.judge(0).silent(), IsEmpty());
}

TEST(Judge, LetsAHealedNodeBackButKeepsOutOneThatComesAndGoes) {
  Cluster cluster(9);
  for (int cycle = 0; cycle < 30; ++cycle) {
    if (cycle == 5) cluster.changes = 0;
    cluster.disk_waits[4] = 1h;
    cluster.Run(8s);
    ASSERT_THAT(cluster.standings, ElementsAre(Pair(4, Standing::kFailed)));
    cluster.disk_waits[4] = 2ms;
    cluster.Run(10s);
    if (cycle == 0) EXPECT_THAT(cluster.standings, IsEmpty());
  }
  EXPECT_EQ(cluster.changes, 0);
  cluster.Run(70s);
  EXPECT_THAT(cluster.standings, IsEmpty());
}

TEST(Judge, ARestartClearsTheRecord) {
  Cluster cluster(9);
  cluster.paused = {4};
  cluster.Run(15s);
  ASSERT_THAT(cluster.standings, Contains(Pair(4, Standing::kFailed)));
  cluster.live[NodeId{4}] = etcd::Incarnation{2};
  cluster.Publish();
  EXPECT_THAT(cluster.standings, IsEmpty());
}

TEST(Judge, AThousandNodesSendFewProbesAndFewReports) {
  constexpr std::uint32_t kNodes = 1000;
  Cluster cluster(kNodes);
  cluster.Run(10s);
  EXPECT_LE(cluster.probes, kNodes * (10s / 2s));

  cluster.round_trip = Cut([](auto, std::uint32_t to) { return to == 500; });
  for (std::uint32_t id = 0; id < kNodes; ++id) cluster.Send(id, 500);
  cluster.Run(20s);
  EXPECT_THAT(cluster.standings, ElementsAre(Pair(500, Standing::kFailed)));
  EXPECT_LE(cluster.reports_written, 60);
}

}  // namespace
}  // namespace tine::health
