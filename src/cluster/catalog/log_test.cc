// The input log's writer, replicas and adoption together: races by hand, and then by the thousand.
#include <deque>
#include <set>

#include "base/simulation/dice.h"
#include "base/simulation/seeds.h"
#include "cluster/catalog/example_cluster.h"
#include "cluster/catalog/log_replica.h"
#include "cluster/catalog/log_writer.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using testing::SizeIs;

constexpr RunId kRun{1};

struct MemoryDisk : LogDisk {
  Result<> Write(const LogName& name, std::uint64_t offset, ByteView bytes) override {
    if (offset == 0 && logs.contains(name)) return Fail(ErrorKind::kUnavailable, "exists");
    Append(logs[name], bytes);
    return {};
  }
  Result<Bytes> Read(const LogName& name, std::uint64_t /*offset*/, std::size_t /*size*/) override {
    if (!logs.contains(name)) return Fail(ErrorKind::kNotFound, "absent");
    return logs[name];
  }
  void Remove(const LogName& name) override { logs.erase(name); }
  std::vector<LogName> List() override { return {}; }

  std::map<LogName, Bytes> logs;
};

// The next entry of the task's chain, which nothing else has: its time is `serial`.
LogAppend NextAppend(const InputLog& log, const TaskId& task, int serial) {
  return {task, ExtendChain({}, log.Chain(task)), {{.value = {.time = serial * 1ns}}}};
}

Bytes StreamOf(int appends, const LogName& name = {}) {
  InputLog log;
  Bytes stream;
  for (int serial = 0; serial < appends; ++serial) {
    const LogAppend append = NextAppend(log, TaskId::Root(), serial);
    EXPECT_TRUE(log.Append(append.task, append.head, append.entries));
    AppendFrame(stream, {name}, Encode(append));
  }
  return stream;
}

TEST(InputLog, AnAppendIsSafeOnlyOnceEtcdNamesItsReplicas) {
  const ClusterView view = ViewOf(3);
  LogWriter writer(kRun, Epoch{1}, {});
  EXPECT_TRUE(std::holds_alternative<LogWriter::Idle>(*writer.Next(view)));
  ASSERT_TRUE(writer.Append(NextAppend({}, TaskId::Root(), 1)));
  EXPECT_FALSE(writer.Append(NextAppend({}, TaskId::Root(), 2)));
  EXPECT_THAT(std::get<LogWriter::Write>(*writer.Next(view)).place.replicas, SizeIs(3));
  writer.OnWritten({});
  EXPECT_EQ(writer.safe(), 0);
  EXPECT_TRUE(std::holds_alternative<LogWriter::Name>(*writer.Next(view)));
  writer.OnNamed();
  EXPECT_EQ(writer.safe(), writer.PositionOf(TaskId::Root()));
}

TEST(InputLog, ItGetsThreeReplicasOnceTheClusterHasGrown) {
  for (const std::uint32_t nodes : {1, 2}) {
    LogWriter writer(kRun, Epoch{1}, {});
    ASSERT_TRUE(writer.Append(NextAppend({}, TaskId::Root(), 1)));
    ASSERT_THAT(std::get<LogWriter::Write>(*writer.Next(ViewOf(nodes))).place.replicas, SizeIs(nodes));
    writer.OnWritten({});
    writer.OnNamed();
    ClusterView not_yet_started = ViewOf(5);
    not_yet_started.live = ViewOf(nodes).live;
    EXPECT_TRUE(std::holds_alternative<LogWriter::Idle>(*writer.Next(not_yet_started)));
    EXPECT_THAT(std::get<LogWriter::Write>(*writer.Next(ViewOf(5))).place.replicas, SizeIs(3));
  }
}

TEST(InputLog, ItIsSpreadAgainWhenARackOrAHostReturns) {
  for (const bool has_racks : {false, true}) {
    ClusterView whole = ViewOf(6);
    (has_racks ? whole.racks : whole.hosts) = {0, 0, 1, 1, 2, 2};
    ClusterView partial = whole;
    std::erase_if(partial.live, [](const auto& node) { return node.first >= NodeId{4}; });
    LogWriter writer(kRun, Epoch{1}, {});
    ASSERT_TRUE(writer.Append(NextAppend({}, TaskId::Root(), 1)));
    const auto copy_and_count_racks = [&](const ClusterView& view) {
      std::set<std::uint32_t> racks;
      const LogWriter::Step step = *writer.Next(view);
      if (!std::holds_alternative<LogWriter::Write>(step)) return racks.size();
      for (const Member& replica : std::get<LogWriter::Write>(step).place.replicas)
        racks.insert(std::to_underlying(replica.node) / 2);
      writer.OnWritten({});
      writer.OnNamed();
      return racks.size();
    };
    EXPECT_EQ(copy_and_count_racks(partial), 2);
    EXPECT_EQ(copy_and_count_racks(partial), 0);
    EXPECT_EQ(copy_and_count_racks(whole), 3);
    EXPECT_EQ(copy_and_count_racks(whole), 0);
  }
}

TEST(InputLog, ARestartSealsAReplica) {
  MemoryDisk disk;
  ASSERT_TRUE(LogReplica(disk).Extend({}, 0, Bytes{1}));
  LogReplica restarted(disk);
  EXPECT_FALSE(restarted.Extend({}, 1, Bytes{2}));
  EXPECT_FALSE(restarted.Seal({}, 0)->unbroken);
}

TEST(InputLog, ARestartedReplicaIsNotBelievedAlone) {
  const std::vector<SealedCopy> copies = {{StreamOf(1)}, {}, {StreamOf(3)}};
  EXPECT_EQ(AdoptLog({}, 3, std::span(copies).first(2), 20s).error().kind, ErrorKind::kUnavailable);
  EXPECT_EQ(AdoptLog({}, 3, std::span(copies).first(2), 1h).error().kind, ErrorKind::kAbort);
  EXPECT_THAT(*AdoptLog({}, 3, copies, 0s), SizeIs(3));
}

TEST(InputLog, KeepingOnlyTheLongestCopyChangesNoChoice) {
  std::vector<SealedCopy> kinds = {{}};
  for (const int appends : {1, 2, 3}) {
    Bytes cut = StreamOf(appends);
    cut.pop_back();
    Bytes damaged = StreamOf(appends);
    damaged.back() ^= 1;
    for (const Bytes& stream : {StreamOf(appends), cut, damaged}) {
      for (const bool unbroken : {false, true}) kinds.push_back({stream, unbroken});
    }
  }
  const auto choice = [](const std::vector<SealedCopy>& copies) {
    const auto adopted = AdoptLog({}, 3, copies, 0s);
    return adopted ? std::to_string(adopted->size()) : adopted.error().message;
  };
  const std::size_t count = kinds.size();
  for (std::size_t mix = 0; mix < count * count * count; ++mix) {
    std::vector<SealedCopy> whole;
    std::vector<SealedCopy> kept;
    for (const std::size_t kind : {mix % count, mix / count % count, mix / count / count}) {
      whole.push_back(kinds[kind]);
      AddCopy({}, kept, kinds[kind]);
      ASSERT_EQ(choice(kept), choice(whole)) << mix;
    }
  }
}

TEST(InputLog, ADamagedCopyIsNotBelievedAlone) {
  std::vector<SealedCopy> copies = {{StreamOf(3), true}};
  EXPECT_THAT(*AdoptLog({}, 3, copies, 0s), SizeIs(3));
  copies[0].stream->back() ^= 1;
  EXPECT_FALSE(AdoptLog({}, 3, copies, 0s));
}

TEST(InputLog, NoWrongByteLooksLikeTheEndOfTheLog) {
  const Bytes stream = StreamOf(3);
  for (std::size_t offset = 0; offset < stream.size(); ++offset) {
    for (const std::uint8_t mask : {0x01, 0x40, 0xff}) {
      std::vector<SealedCopy> copies = {{stream}, {}, {}};
      (*copies[0].stream)[offset] ^= mask;
      ASSERT_FALSE(AdoptLog({}, 3, copies, 0s)) << offset;
      copies[1].stream = stream;
      ASSERT_THAT(*AdoptLog({}, 3, copies, 0s), SizeIs(3));
    }
  }
}

TEST(InputLog, RightFramesInTheWrongPlaceAreDamage) {
  Bytes repeated = StreamOf(3);
  Append(repeated, StreamOf(3));
  for (const Bytes& stream :
       {StreamOf(5, {kRun}), StreamOf(5, {{}, {Epoch{1}, 0}}), StreamOf(5, {{}, {{}, 1}}), repeated}) {
    std::vector<SealedCopy> copies = {{stream, true}, {}, {}};
    EXPECT_FALSE(AdoptLog({}, 3, copies, 0s));
    copies[1].stream = StreamOf(3);
    EXPECT_THAT(*AdoptLog({}, 3, copies, 0s), SizeIs(3));
  }
}

TEST(InputLog, AReplicaFindsAnotherLogInThePlaceOfItsOwn) {
  MemoryDisk disk;
  LogReplica replica(disk);
  ASSERT_TRUE(replica.Extend({}, 0, StreamOf(3)));
  disk.logs[{}] = StreamOf(3, {kRun});
  EXPECT_FALSE(replica.Scrub({}, 0));
}

TEST(InputLog, AWriteThatACrashCutShortIsTheEndOfTheLog) {
  const Bytes stream = StreamOf(3);
  for (std::size_t size = StreamOf(2).size(); size < stream.size(); ++size) {
    const std::vector<SealedCopy> copies = {{Bytes(stream.begin(), stream.begin() + size)}, {}, {}};
    ASSERT_THAT(*AdoptLog({}, 3, copies, 0s), SizeIs(2));
  }
  std::vector<SealedCopy> copies = {{stream}, {}, {}};
  copies[0].stream->resize(stream.size() + 100);
  EXPECT_THAT(*AdoptLog({}, 3, copies, 0s), SizeIs(3));
}

TEST(InputLog, AReplicaFindsDamageToAnOpenLogAndTakesNoMore) {
  const Bytes stream = StreamOf(1);
  for (std::size_t offset = 0; offset < stream.size(); ++offset) {
    MemoryDisk disk;
    LogReplica replica(disk);
    ASSERT_TRUE(replica.Extend({}, 0, stream));
    ASSERT_EQ(replica.Scrub({}, 0), stream.size());
    disk.logs[{}][offset] ^= 1;
    ASSERT_FALSE(replica.Scrub({}, 0));
    ASSERT_FALSE(replica.Extend({}, stream.size(), stream));
  }
}

TEST(InputLog, ACopyThatShrankUnderItsReplicaCountsAsLost) {
  MemoryDisk disk;
  LogReplica replica(disk);
  ASSERT_TRUE(replica.Extend({}, 0, StreamOf(3)));
  disk.logs[{}] = StreamOf(2);
  EXPECT_FALSE(replica.Seal({}, 0)->bytes);
}

// Five nodes and any number of leads, none of which ever learns that it has been fenced. Messages are lost or late,
// and nodes restart, two of them with old disks. What any lead has called safe must be in the log of every later one.
class LogSimulation {
 public:
  explicit LogSimulation(std::uint64_t seed) : dice_(seed) {
    for (Host& host : hosts_) host.replica.emplace(host.disk);
    Claim();
  }

  void Run() {
    for (int step = 0; step < 400; ++step) {
      Lead& lead = leads_[dice_.OneIn(2) ? leads_.size() - 1 : dice_.Below(leads_.size())];
      if (lead.writer && dice_.OneIn(5)) AppendTo(lead);
      Advance(lead);
      if (dice_.OneIn(60)) Claim();
      if (dice_.OneIn(25)) Disturb(NodeId{static_cast<std::uint32_t>(dice_.Below(hosts_.size()))});
    }
    calm_ = true;
    Lead& last = leads_.back();
    for (int step = 0; step < 100; ++step) Advance(last);
    ASSERT_TRUE(last.writer);
    EXPECT_THAT(last.unsafe, testing::IsEmpty());
    for (const Lead& lead : leads_) CheckHasEarlierSafeEntries(lead);
  }

 private:
  struct Host {
    MemoryDisk disk;
    MemoryDisk old_disk;
    std::optional<LogReplica> replica;
  };
  struct Lead {
    Epoch epoch;
    std::optional<LogPlace> earlier;
    std::optional<LogWriter> writer;
    std::vector<NodeId> to_ask;  // For the seal or the write that is under way.
    std::vector<SealedCopy> copies;
    std::optional<LogWriter::Write> write;
    Failures failures;
    std::map<LogWriter::Position, LogAppend> unsafe;
    std::vector<LogAppend> safe;
  };

  bool Lost() { return !calm_ && dice_.OneIn(12); }
  LogReplica& ReplicaAt(NodeId node) { return *hosts_[std::to_underlying(node)].replica; }

  void Claim() {
    Lead& lead = leads_.emplace_back(Epoch{leads_.size() + 1}, named_);
    if (!named_) lead.writer.emplace(kRun, lead.epoch, std::vector<LogAppend>());
  }

  void Disturb(NodeId node) {
    Host& host = hosts_[std::to_underlying(node)];
    if (dice_.OneIn(2)) return void(host.old_disk = host.disk);
    if (dice_.OneIn(2) && (bad_disks_.size() < 2 || bad_disks_.contains(node))) {
      bad_disks_.insert(node);
      host.disk = host.old_disk;
    }
    host.replica.emplace(host.disk);
    Restart(view_, node);
  }

  void AppendTo(Lead& lead) {
    const LogAppend append = NextAppend(lead.writer->log(), TaskId::Root().Child(dice_.Below(3)), ++serial_);
    ASSERT_TRUE(lead.writer->Append(append));
    lead.unsafe[lead.writer->PositionOf(append.task)] = append;
  }

  // One message.
  void Advance(Lead& lead) {
    if (!lead.writer) return Seal(lead);
    if (lead.write) return Write(lead);
    while (!lead.unsafe.empty() && lead.unsafe.begin()->first <= lead.writer->safe()) {
      lead.safe.push_back(lead.unsafe.extract(lead.unsafe.begin()).mapped());
    }
    const LogWriter::Step step = lead.writer->Next(view_).value_or(LogWriter::Idle());
    if (const auto* write = std::get_if<LogWriter::Write>(&step)) {
      lead.write = *write;
      lead.to_ask = NodesOf(write->place.replicas);
    } else if (const auto* name = std::get_if<LogWriter::Name>(&step); name && &lead == &leads_.back() && !Lost()) {
      named_ = name->place;
      if (!Lost()) lead.writer->OnNamed();
    }
  }

  NodeId TakeOneToAsk(Lead& lead) {
    const NodeId node = lead.to_ask[dice_.Below(lead.to_ask.size())];
    std::erase(lead.to_ask, node);
    return node;
  }

  void Seal(Lead& lead) {
    if (lead.to_ask.empty()) {
      lead.to_ask = NodesOf(lead.earlier->replicas);
      lead.copies.clear();
    }
    const NodeId node = TakeOneToAsk(lead);
    if (Lost()) return;
    const SealedPage page = *ReplicaAt(node).Seal({kRun, lead.earlier->generation}, 0);
    lead.copies.push_back({page.bytes, page.unbroken});
    if (const auto adopted = AdoptLog({kRun, lead.earlier->generation}, kCopies, lead.copies, 0s))
      lead.writer.emplace(kRun, lead.epoch, *adopted);
  }

  void Write(Lead& lead) {
    const NodeId node = TakeOneToAsk(lead);
    const LogWriter::Write& write = *lead.write;
    if (Lost() || !ReplicaAt(node).Extend({kRun, write.place.generation}, write.offset, write.bytes)) {
      lead.failures[node] = Error();
    }
    if (!lead.to_ask.empty()) return;
    lead.writer->OnWritten(std::exchange(lead.failures, {}));
    lead.write.reset();
  }

  void CheckHasEarlierSafeEntries(const Lead& lead) {
    for (const Lead& earlier : leads_) {
      if (!lead.writer || earlier.epoch >= lead.epoch) return;
      for (const LogAppend& append : earlier.safe) {
        ASSERT_EQ(std::ranges::count(lead.writer->log().Chain(append.task), append.entries[0]), 1);
      }
    }
  }

  simulation::Dice dice_;
  ClusterView view_ = ViewOf(5);
  std::array<Host, 5> hosts_;
  std::deque<Lead> leads_;         // The last has the epoch that etcd has.
  std::optional<LogPlace> named_;  // In etcd.
  std::set<NodeId> bad_disks_;
  int serial_ = 0;
  bool calm_ = false;
};

TEST(InputLog, NoSafeEntryIsLostUnderRandomFaults) {
  simulation::ForEachSeed(3000, [](std::uint64_t seed) { LogSimulation(seed).Run(); });
}

}  // namespace
}  // namespace tine
