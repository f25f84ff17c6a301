#include "cluster/node/testing/fault_injector.h"

#include <spdlog/spdlog.h>

#include "runs/run/run_id.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

template <class Range>
const auto& AnyOf(Dice& dice, const Range& range) {
  return *std::next(std::begin(range), static_cast<std::ptrdiff_t>(dice.Below(std::size(range))));
}

std::vector<NodeId> Shuffled(Dice& dice, std::vector<NodeId> nodes) {
  return Rank(PlacementKey{dice.Roll()}, std::move(nodes));
}

// Most of an index is zeros and stale pages. So half of the time this is in the last copy of an input, if there is one.
std::size_t ByteThatMatters(Dice& dice, std::string_view contents) {
  const std::string_view input = AsText(AnyOf(dice, schedule::testing::SavedBlobs()).second);
  if (const std::size_t at = contents.rfind(input); at != contents.npos && dice.OneIn(2)) {
    return at + dice.Below(input.size());
  }
  std::size_t at = dice.Below(contents.size());
  for (int tries = 0; tries < 100 && contents[at] == 0; ++tries) at = dice.Below(contents.size());
  return at;
}

}  // namespace

// Half of the time, a lead.
NodeId FaultInjector::AnyVictim() {
  if (cluster_.entries().empty() || dice_.OneIn(2)) return cluster_.AnyNode();
  return AnyOf(dice_, cluster_.entries()).second.lead.node;
}

NodeId FaultInjector::AnyHolder() {
  if (cluster_.entries().empty()) return cluster_.AnyNode();
  const RunEntry& entry = AnyOf(dice_, cluster_.entries()).second;
  const std::vector<NodeId> holders = entry.log && dice_.OneIn(2) ? NodesOf(entry.log->replicas) : entry.Holders();
  return holders.empty() ? cluster_.AnyNode() : AnyOf(dice_, holders);
}

Duration FaultInjector::Until(Duration time) {
  calm_at_ = std::max(calm_at_, cluster_.now() + time);
  return time;
}

Duration FaultInjector::LongTime(NodeId node, bool still_holds) {
  has_kept_away_ = true;
  if (!dice_.OneIn(4) && budget_.Break(node, still_holds)) return kForever;
  return Until(5s + dice_.Below(dice_.OneIn(4) ? 175s : 25s));
}

void FaultInjector::InjectClean() {
  const NodeId node = AnyVictim();
  const Duration time = Until(cluster_.AnyFaultTime());
  const std::uint64_t kind = dice_.Below(14);
  spdlog::info("clean fault {} at {} for {:.3f} s", kind, ToString(node), time / 1.0s);
  switch (kind) {
    case 0:
      return Crash(node, time);
    case 1:
      return cluster_.Pause(node, time);
    case 2:
      return cluster_.Isolate(node, time);
    case 3:
      return CutPower(node, time);
    case 4:
      for (const NodeId each : cluster_.config().AllNodes()) CutPower(each, time + dice_.Below(500ms));
      return;
    case 5:
      return LoseDisk(node, time, &Disk::Empty);
    case 6:
      return LoseDisk(node, time, &Disk::RollBack);
    case 7:
      for (const NodeId each : cluster_.config().AllNodes()) cluster_.disk(each).TakeCopy();
      return;
    case 8:
      return cluster_.Pause(cluster_.etcd_host(), time);
    case 9:
      return cluster_.CutOneWay(node, cluster_.etcd_host(), time);
    case 10:
      return SplitBriefly(time);
    case 11:
      cluster_.threads().skew(node) = dice_.Below(7200s) - 3600s;
      return;
    default:
      has_crashed_ = true;
      Until(16s);
      return cluster_.InjectFault(cluster_.node_count());
  }
}

void FaultInjector::Crash(NodeId node, Duration time) {
  has_crashed_ = true;
  cluster_.Crash(node, Until(time));
}

void FaultInjector::CutPower(NodeId node, Duration time) {
  Crash(node, time);
  cluster_.disk(node).LoseUnsyncedWrites();
}

void FaultInjector::LoseDisk(NodeId node, Duration time, void (Disk::*lose)()) {
  Crash(node, time);
  if (!budget_.Damage(node)) return;
  spdlog::info("the disk of {} is {}", ToString(node), lose == &Disk::Empty ? "emptied" : "rolled back");
  (cluster_.disk(node).*lose)();
}

// Into two sides, with the site's etcd and the clients on either or on both; and perhaps one way only.
void FaultInjector::SplitBriefly(Duration time) {
  const std::uint32_t nodes = cluster_.node_count();
  std::vector<std::uint64_t> sides(nodes + 2);
  for (std::uint32_t id = 0; id < sides.size(); ++id) sides[id] = dice_.Below(id < nodes ? 2 : 3);
  cluster_.Partition(
      [sides, one_way = dice_.OneIn(2)](NodeId from, NodeId to) {
        const auto sender = sides[std::to_underlying(from)];
        return sender + sides[std::to_underlying(to)] == 1 && (sender == 0 || !one_way);
      },
      time);
}

void FaultInjector::StrikeAtAcknowledgement(const RunEntry& entry) {
  const std::vector<NodeId> holders =
      Shuffled(dice_, NodesOf(entry.parts[dice_.OneIn(2) ? entry.parts.size() - 1 : 0].holders));
  spdlog::info("run {}: its holders lose power, and two lose their disks", ToString(entry.id));
  for (const NodeId node : holders) CutPower(node, dice_.Below(1000ms));
  for (const NodeId node : holders) LoseDisk(node, {}, &Disk::Empty);
}

void FaultInjector::LoseAHolder() {
  if (dice_.OneIn(2)) return Destroy(AnyHolder());
  LoseDisk(AnyHolder(), dice_.Below(2000ms), &Disk::Empty);
}

void FaultInjector::RestartALead() {
  for (const auto& [run, entry] : cluster_.entries()) {
    if (entry.log) return Crash(entry.lead.node, dice_.Below(2000ms));
  }
}

void FaultInjector::KeepANodeFromAChange() {
  const NodeId absent = cluster_.AnyNode();
  const NodeId old = cluster_.AnyNode();
  const Duration absence = 3s + dice_.Below(25s);
  spdlog::info("{} is down for {} s of a change", ToString(absent), absence / 1s);
  has_kept_away_ = true;
  Crash(absent, absence);
  start_job_();
  if (dice_.OneIn(2)) return;
  cluster_.disk(old).TakeCopy();
  cluster_.At(dice_.Below(absence), [=, this] { LoseDisk(old, dice_.Below(2000ms), &Disk::RollBack); });
}

void FaultInjector::ReturnOldToOneThatMissedGrowth(const std::function<bool()>& grow) {
  const NodeId absent{1};
  cluster_.RunFor(dice_.Below(5000ms));
  // A node that has saved no configuration would start with the administrator's.
  Disk::WriteOut({{kClusterFile, cluster_.config().ToToml()}}, cluster_.disk(absent).folder());
  const Time returns_at = cluster_.now() + 40s;
  has_kept_away_ = true;
  Crash(absent, returns_at - cluster_.now());
  if (!grow()) return;
  const RunId run = start_job_();
  if (dice_.OneIn(2)) cluster_.RunUntil([&] { return cluster_.entries().contains(run); }, 10s);
  for (const NodeId node : cluster_.config().AllNodes()) cluster_.disk(node).TakeCopy();
  cluster_.OnGrown();
  budget_.OnGrown();
  cluster_.RunFor(returns_at - cluster_.now() - 100ms);
  spdlog::info("{} returns with an old configuration", ToString(absent));
  const NodeId also_old = dice_.OneIn(2) ? cluster_.AnyNode() : NodeId{0};
  for (const NodeId node : cluster_.config().AllNodes()) {
    if (node == absent) continue;
    if (node == NodeId{0} || node == also_old) {
      LoseDisk(node, dice_.Below(1000ms), &Disk::RollBack);
    } else {
      Crash(node, 10s + dice_.Below(40s));
    }
  }
}

void FaultInjector::Inject(Fault fault) {
  spdlog::info("fault: {}", NameOf(fault));
  switch (fault) {
    case Fault::kRot:
      return Rot(AnyHolder(), 1);
    case Fault::kSmear:
      return Rot(AnyHolder(), 4);
    case Fault::kVanish:
      return Vanish(AnyHolder());
    case Fault::kEtcdFlip:
      return FlipInEtcd();
    case Fault::kOldMinority:
      return ReturnOldToMinority();
    case Fault::kSlowDisk:
    case Fault::kHungDisk:
    case Fault::kFailingDisk:
      return Afflict(dice_.OneIn(2) ? AnyHolder() : AnyVictim(), fault);
    case Fault::kClosedPort: {
      const NodeId node = AnyVictim();
      if (budget_.broken().contains(node)) return;
      const Duration time = LongTime(node, /*still_holds=*/true);
      spdlog::info("the port of {} is closed for {} s", ToString(node), time / 1s);
      return cluster_.ClosePort(node, time);
    }
    case Fault::kPartialCut:
      return CutPartly(AnyVictim());
    case Fault::kSplit:
      return SplitForGood();
    case Fault::kNeverReturns:
      return Destroy(dice_.OneIn(2) ? AnyHolder() : AnyVictim());
    case Fault::kEtcdRestored:
    case Fault::kEtcdRewound:
      return RestoreSiteEtcd(/*keeps_id=*/fault == Fault::kEtcdRewound);
    case Fault::kFailedSync:
      return FailASync();
    case Fault::kInterruptedChange:
    case Fault::kGrowth:
    case Fault::kOldConfiguration:
    case Fault::kChanges:
    case Fault::kBin:
    case Fault::kCatastrophe:
      return InjectClean();
  }
}

void FaultInjector::Rot(NodeId node, std::size_t bytes) {
  Disk::Files files = cluster_.disk(node).Current();
  // That one is SQLite's shared memory, and is made anew at each start.
  std::erase_if(files, [](const auto& file) { return file.second.empty() || file.first.native().ends_with("-shm"); });
  if (files.empty() || !budget_.Damage(node)) return;
  const auto& [name, contents] = AnyOf(dice_, files);
  const std::size_t first = ByteThatMatters(dice_, contents);
  for (std::size_t byte = first; byte < std::min(first + bytes, contents.size()); ++byte) {
    spdlog::info("a bit flips in byte {} of {} on {}", byte, name.native(), ToString(node));
    cluster_.disk(node).FlipBit(name, 8 * byte + dice_.Below(8));
  }
}

void FaultInjector::Vanish(NodeId node) {
  static constexpr std::array kFolders = {"", "vault", "vault/packs", "input-logs"};
  const Disk::Files files = cluster_.disk(node).Current();
  if (files.empty() || !budget_.Damage(node)) return;
  const std::filesystem::path path = dice_.OneIn(3) ? AnyOf(dice_, files).first : AnyOf(dice_, kFolders);
  spdlog::info("data/{} vanishes on {}", path.native(), ToString(node));
  cluster_.disk(node).Erase(path);
}

// Mostly of a run, and mostly near the start of its value, where the fields are that decide its fate.
void FaultInjector::FlipInEtcd() {
  const std::vector<etcd::Entry> contents = cluster_.etcd().Contents();
  if (cluster_.has_site_etcd() || cluster_.config().etcd.size() == 1 || contents.empty()) return;
  const NodeId node = AnyOf(dice_, cluster_.latest_config().etcd).node;
  if (has_flipped_in_etcd_ || !budget_.Damage(node)) return;
  has_flipped_in_etcd_ = true;
  const etcd::Entry* entry = &AnyOf(dice_, contents);
  for (int tries = 0; tries < 8 && !entry->key.contains("/runs/"); ++tries) entry = &AnyOf(dice_, contents);
  const std::size_t bytes = entry->value.size() + entry->key.size();
  const std::size_t bit = dice_.OneIn(4) ? 8 * entry->value.size() + dice_.Below(8 * entry->key.size())
                                         : dice_.Below(8 * std::min(bytes, dice_.OneIn(3) ? bytes : 24));
  spdlog::info("bit {} of {} flips in etcd on {}", bit, entry->key, ToString(node));
  cluster_.etcd().FlipBit(node, *entry, bit);
}

// A job ends while a minority of the members is away. Then only they and one with an old disk are up.
void FaultInjector::ReturnOldToMinority() {
  std::vector<NodeId> members;
  for (const etcd::MemberAddress& member : cluster_.latest_config().etcd) members.push_back(member.node);
  members = Shuffled(dice_, members);
  const NodeId old = members.front();
  const std::span away = std::span(members).subspan(1, members.size() / 2);
  const RunId run = start_job_();
  if (!dice_.OneIn(3)) cluster_.RunUntil([&] { return cluster_.entries().contains(run); }, 10s);
  const Duration absence = 8s + dice_.Below(12s);
  cluster_.disk(old).TakeCopy();
  for (const NodeId node : away) Crash(node, absence);
  cluster_.RunFor(absence - 100ms);
  spdlog::info("{} returns with an old disk", ToString(old));
  LoseDisk(old, dice_.Below(1000ms), &Disk::RollBack);
  has_kept_away_ = true;
  for (const NodeId node : cluster_.config().AllNodes()) {
    const bool knows_better = std::ranges::count(members, node) > 0 || dice_.OneIn(2);
    if (knows_better && std::ranges::count(away, node) == 0) Crash(node, 10s + dice_.Below(40s));
  }
}

// A job comes, so that there is something to sync, and another once the node is back.
void FaultInjector::FailASync() {
  const NodeId node = AnyHolder();
  if (!budget_.Damage(node)) return;
  Disk& disk = cluster_.disk(node);
  start_job_();
  cluster_.RunFor(dice_.Below(2000ms));
  disk.FailNextSync(true);
  const bool has_failed = cluster_.RunUntil([&] { return !disk.fails_next_sync(); }, 5s);
  disk.FailNextSync(false);
  if (!has_failed) return;
  spdlog::info("a sync fails on {}", ToString(node));
  budget_.Damage(node);
  if (!dice_.OneIn(3)) Crash(node, dice_.Below(1000ms));
  start_job_();
}

// It has missed a job, and so cannot see by itself that etcd lacks anything.
void FaultInjector::LeaveOnlyANodeThatSlept() {
  const NodeId sleeper = cluster_.AnyNode();
  const Duration sleep = Until(5s + dice_.Below(15s));
  spdlog::info("{} sleeps for {} s, and then the others are down", ToString(sleeper), sleep / 1s);
  has_kept_away_ = true;
  cluster_.Pause(sleeper, sleep);
  start_job_();
  cluster_.RunFor(sleep - 100ms);
  for (const NodeId node : cluster_.config().AllNodes()) {
    if (node != sleeper) Crash(node, 10s + dice_.Below(20s));
  }
}

void FaultInjector::RestoreSiteEtcd(bool keeps_id) {
  if (!cluster_.has_site_etcd()) return;
  const NodeId host = cluster_.etcd_host();
  start_job_();
  cluster_.RunFor(dice_.Below(2000ms));
  cluster_.disk(host).TakeCopy();
  if (keeps_id && dice_.OneIn(2)) {
    LeaveOnlyANodeThatSlept();
  } else {
    cluster_.RunFor(dice_.Below(8000ms));
  }
  const bool is_emptied = dice_.OneIn(4);
  spdlog::info("the site's etcd is {}, under {} id", is_emptied ? "emptied" : "put back from a backup",
               keeps_id ? "the same" : "a new");
  has_restored_etcd_ = true;
  cluster_.etcd().Kill(host);
  cluster_.disk(host).RollBack();
  if (is_emptied)
    cluster_.etcd().Found(host, keeps_id ? SimulatedCluster::kSiteToken : std::to_string(dice_.Roll()), {host});
  if (!is_emptied && !keeps_id) cluster_.etcd().Restore(host);
  cluster_.etcd().Start(host);
}

void FaultInjector::Afflict(NodeId node, Fault fault) {
  if (budget_.broken().contains(node) || (fault == Fault::kFailingDisk && !budget_.Damage(node))) return;
  const Duration time = LongTime(node, /*still_holds=*/fault == Fault::kSlowDisk);
  if (fault == Fault::kSlowDisk && time == kForever) slow_for_good_.insert(node);
  DiskTrouble trouble{.until = cluster_.now() + time, .fails = fault == Fault::kFailingDisk};
  if (fault == Fault::kSlowDisk) trouble.delay = 200ms * (1 << dice_.Below(8));
  if (fault == Fault::kHungDisk) trouble.delay = kForever;
  trouble.everywhere = fault != Fault::kSlowDisk && dice_.OneIn(2);
  spdlog::info("the disk of {} takes {} s to {}{}, for {} s", ToString(node), trouble.delay / 1.0s,
               trouble.fails ? "fail to " : "", trouble.everywhere ? "do anything" : "sync", time / 1s);
  cluster_.Afflict(node, trouble);
}

void FaultInjector::CutPartly(NodeId node) {
  std::vector<NodeId> others = Shuffled(dice_, cluster_.config().AllNodes());
  std::erase(others, node);
  others.resize(std::min<std::size_t>(others.size(), 1 + dice_.Below(cluster_.node_count())));
  has_cut_ = true;
  const std::uint64_t ways = dice_.Below(4);
  const bool outwards = ways != 0;
  const bool inwards = ways != 1;
  const Duration time = LongTime(node, /*still_holds=*/true);
  for (const NodeId other : others) {
    spdlog::info("{} {}-{} {} is cut for {} s", ToString(node), inwards ? "<" : "", outwards ? ">" : "",
                 ToString(other), time / 1s);
    if (outwards) cluster_.CutOneWay(node, other, time);
    if (inwards) cluster_.CutOneWay(other, node, time);
  }
}

// The bridge runs a member of etcd, and makes three nodes with either side.
void FaultInjector::SplitForGood() {
  std::vector<NodeId> nodes = Shuffled(dice_, cluster_.config().AllNodes());
  if (nodes.size() < 2 * kCopies - 1 || !budget_.TakeAll()) return;
  has_kept_away_ = true;
  std::erase(nodes, AnyOf(dice_, cluster_.config().etcd).node);
  const std::size_t first_side = kCopies - 1 + dice_.Below(nodes.size() - 2 * (kCopies - 1) + 1);
  for (const NodeId one : std::span(nodes).first(first_side)) {
    spdlog::info("{} is on the first side", ToString(one));
    for (const NodeId other : std::span(nodes).subspan(first_side)) {
      cluster_.CutOneWay(one, other, kForever);
      cluster_.CutOneWay(other, one, kForever);
    }
  }
}

void FaultInjector::Destroy(NodeId node) {
  if (!budget_.Break(node, /*still_holds=*/false)) return;
  spdlog::info("{} is gone for good", ToString(node));
  has_kept_away_ = true;
  cluster_.Destroy(node);
}

}  // namespace tine::simulation
