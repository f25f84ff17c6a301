// Proposals, repair and collection racing over one run, with a model of etcd and of the holders' disks.
#include <list>

#include "base/simulation/dice.h"
#include "base/simulation/seeds.h"
#include "cluster/catalog/example_cluster.h"
#include "cluster/catalog/proposal.h"
#include "cluster/catalog/upkeep.h"

namespace tine {
namespace {

// Several nodes at once try to record, settle and repair the run, each from an entry and a view that go stale. Holders
// review their pins against old readings of etcd, and nodes die and come back empty. Whenever etcd says that the run is
// settled, every holder that it names and that has not restarted must have its files pinned, and know it to be settled.
class AcknowledgementSimulation {
 public:
  explicit AcknowledgementSimulation(std::uint64_t seed) : dice_(seed) {
    history_.push_back({AnsweredRun(RunStage::kOpen), 1});
  }

  void Run() {
    for (int step = 0; step < 300; ++step) {
      if (dice_.OneIn(6) && proposers_.size() < 4) Propose(AnyReading());
      if (!proposers_.empty()) Advance(std::next(proposers_.begin(), dice_.Below(proposers_.size())));
      if (dice_.OneIn(2)) Review(AnyNode(), AnyReading());
      if (dice_.OneIn(25)) Disturb(AnyNode());
      ASSERT_NO_FATAL_FAILURE(CheckHoldersKeepTheirShares());
    }
    Converge();
    EXPECT_TRUE(current().acknowledged());
    EXPECT_FALSE(NeedsRepair(current(), view_, {}));
    CheckHoldersKeepTheirShares();
    EXPECT_EQ(disks_.size(), current().Holders().size());
  }

 private:
  static constexpr std::uint32_t kNodes = 6;

  struct Disk {
    RunEntry entry;
    std::set<Hash> pins;
  };
  struct Proposer {
    Proposal proposal;
    etcd::Revision basis;
    ClusterView view;
    std::vector<NodeId> to_ask;
  };

  const RunEntry& current() const { return history_.back().entry; }
  NodeId AnyNode() { return NodeId{static_cast<std::uint32_t>(dice_.Below(kNodes))}; }
  const StoredEntry& AnyReading() { return dice_.OneIn(4) ? history_[dice_.Below(history_.size())] : history_.back(); }

  static std::set<Hash> ShareOf(NodeId node, const RunEntry& entry) {
    std::set<Hash> files;
    for (const Part& part : entry.parts) {
      if (std::ranges::count(part.holders, node, &Member::node) > 0) files.insert(part.file.root);
    }
    return files;
  }

  void Propose(const StoredEntry& basis) {
    RunEntry entry = basis.entry;
    ++entry.version;
    entry.stage = entry.stage == RunStage::kOpen ? RunStage::kRecorded : RunStage::kSettled;
    const bool repairs = basis.entry.stage == RunStage::kSettled;
    proposers_.push_back({repairs ? Proposal::ForRepair(entry) : Proposal(entry), basis.revision, view_});
  }

  // One message.
  void Advance(std::list<Proposer>::iterator proposer) {
    Proposal& proposal = proposer->proposal;
    if (!proposer->to_ask.empty()) {
      const NodeId node = proposer->to_ask.back();
      proposer->to_ask.pop_back();
      const bool arrives = view_.live.contains(node) && (calm_ || !dice_.OneIn(10));
      if (arrives) Keep(node, proposal.entry());
      return arrives && (calm_ || !dice_.OneIn(20)) ? proposal.OnAnswer(node, {}) : proposal.OnFailure(node, Error());
    }
    if (calm_ || dice_.OneIn(2)) proposer->view = view_;
    const Result<Proposal::Step> step = proposal.Next(proposer->view);
    if (const auto* ask = step ? std::get_if<Proposal::AskToKeep>(&*step) : nullptr) {
      proposer->to_ask = ask->nodes;
      return;
    }
    if (step && proposer->basis == history_.back().revision)
      history_.push_back({proposal.entry(), proposer->basis + 1});
    proposers_.erase(proposer);
  }

  void Keep(NodeId node, const RunEntry& entry) {
    Disk& disk = disks_.try_emplace(node, entry).first->second;
    if (Supersedes(entry, disk.entry)) disk.entry = entry;
    disk.pins.merge(ShareOf(node, entry));
  }

  void Review(NodeId node, const StoredEntry& reading) {
    const auto disk = disks_.find(node);
    if (disk == disks_.end()) return;
    const Verdict verdict = Judge(node, disk->second.entry, reading);
    const std::set<Hash> share = ShareOf(node, reading.entry);
    if (verdict == Verdict::kTrim && std::ranges::includes(disk->second.pins, share))
      disk->second = {reading.entry, share};
    if (verdict == Verdict::kRelease) disks_.erase(disk);
  }

  void Disturb(NodeId node) {
    if (view_.live.erase(node) == 0 || dice_.OneIn(2)) view_.live[node] = etcd::Incarnation{++lives_};
    if (dice_.OneIn(2)) disks_.erase(node);
  }

  void Converge() {
    calm_ = true;
    for (const NodeId node : ViewOf(kNodes).LiveNodes()) view_.live.try_emplace(node, etcd::Incarnation{++lives_});
    for (int round = 0; round < 2; ++round) {
      Propose(history_.back());
      while (!proposers_.empty()) Advance(proposers_.begin());
    }
    for (const NodeId node : view_.LiveNodes()) Review(node, history_.back());
  }

  void CheckHoldersKeepTheirShares() const {
    if (current().stage != RunStage::kSettled) return;
    for (const Part& part : current().parts) {
      ASSERT_EQ(part.holders.size(), kCopies);
      for (const Member& holder : part.holders) {
        if (!view_.IsLive(holder)) continue;
        const auto disk = disks_.find(holder.node);
        ASSERT_TRUE(disk != disks_.end() && disk->second.pins.contains(part.file.root));
        ASSERT_EQ(disk->second.entry.stage, RunStage::kSettled);
      }
    }
  }

  simulation::Dice dice_;
  ClusterView view_ = ViewOf(kNodes);
  etcd::Revision lives_ = 1;
  std::vector<StoredEntry> history_;  // Of the run's entry in etcd.
  std::map<NodeId, Disk> disks_;
  std::list<Proposer> proposers_;
  bool calm_ = false;
};

TEST(Acknowledgement, NoCountedCopyIsEverLetGoUnderRandomFaults) {
  simulation::ForEachSeed(3000, [](std::uint64_t seed) { AcknowledgementSimulation(seed).Run(); });
}

}  // namespace
}  // namespace tine
