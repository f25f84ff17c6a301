#include "cluster/node/repairer.h"

#include <spdlog/spdlog.h>

#include "base/memory/budget.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kLeastPause = 250ms;
constexpr auto kLongestRest = 4s;
constexpr auto kBusyInterval = 1500ms;
constexpr auto kQuietInterval = 60s;
// After its lease has run out, a node has this long to come back before its copies are made elsewhere.
constexpr auto kAbsenceGrace = 3s;
// Runs that were being settled when a node went show up a little later.
constexpr auto kVigilance = kAbsenceGrace + 10s;
// A slow node's copies count, but two losses could leave it to serve all of them alone. Moving them slows others, so it
// is not done in haste, nor for many nodes at once.
constexpr auto kSlownessGrace = 20s;
constexpr std::size_t kMostSlowNodesRelieved = 2;

void ReportLoss(RunId run) {
  spdlog::error(
      "run {}: one of its files is lost on all its holders; import their disks or a backup, or run the job again",
      ToString(run));
}

// If the entry has changed meanwhile, its copies may only have moved, and the nodes that were asked have let go.
void Complain(RunTable& table, const RunRepair& repair) {
  const RunId run = repair.before().entry.id;
  if (!repair.file_lost()) return spdlog::debug("run {}: cannot repair it yet: {}", ToString(run), repair.trouble());
  const Result<StoredEntry> current = table.Read(run);
  if (current && current->revision == repair.before().revision) ReportLoss(run);
}

}  // namespace

Repairer::Repairer(const Catalog& catalog) : catalog_(catalog), thread_(std::bind_front(&Repairer::Run, this)) {}

void Repairer::OnViewChanged() {
  const MutexLock lock(inbox_->mutex);
  inbox_->view_changed = true;
  inbox_->wakeup.Ring();
}

void Repairer::StandIn(unsigned shard) {
  const MutexLock lock(inbox_->mutex);
  inbox_->standing_in[shard] = After(kVigilance);
}

std::vector<unsigned> Repairer::WithStandIns(std::vector<unsigned> shards) {
  const MutexLock lock(inbox_->mutex);
  for (const auto& [shard, until] : inbox_->standing_in) {
    if (!Passed(until) && std::ranges::count(shards, shard) == 0) shards.push_back(shard);
  }
  return shards;
}

void Repairer::Run(const std::stop_token& stop) {
  const TimeoutScale& scale = catalog_.peers.health().timeout_scale();
  Deadline rested;
  for (Deadline next_survey = After(1h); inbox_->wakeup.Sleep(next_survey - After(0s), stop);) {
    Replies replies;
    {
      const MutexLock lock(inbox_->mutex);
      replies.swap(inbox_->replies);
      if (std::exchange(inbox_->view_changed, false))
        next_survey = std::min(next_survey, std::max(After(scale(kLeastPause)), rested));
    }
    for (const auto& [message, reply] : replies) queue_.OnReply(message, reply, *catalog_.peers.view());
    if (Passed(next_survey)) {
      const Deadline start = After(0s);
      const std::chrono::nanoseconds stands = Survey();
      // A survey grows with the backlog, and nothing is sent or written meanwhile. Views may change without a
      // break, so without this rest a backlog would get one write for each survey.
      const std::chrono::nanoseconds rest = std::min<std::chrono::nanoseconds>(2 * (After(0s) - start), kLongestRest);
      rested = After(backlog_ > 0 && short_runs_ >= 0 ? rest : 0s);
      next_survey = std::max(After(stands == kBusyInterval ? scale(stands) : stands), rested);
    }
    if (ReadEntries()) inbox_->wakeup.Ring();
    SendMessages();
    // One write at a time, so that holders are kept busy in between.
    if (const std::vector<RunRepair> finished = queue_.TakeFinished(); !finished.empty()) {
      Commit(finished);
      inbox_->wakeup.Ring();
    }
  }
}

std::chrono::nanoseconds Repairer::Survey() {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  const ClusterView last = std::exchange(last_view_, *view);
  const bool changed = last.live != view->live || last.inactive != view->inactive || last.hosts != view->hosts ||
                       last.racks != view->racks;
  if (changed) vigilant_until_ = After(kVigilance);
  lost_ = TrackAbsences(*view, After(0s));
  lost_.merge(TrackSlowness(*view, After(0s)));
  const auto [duty, seniors] = RepairDutyOf(*view, catalog_.peers.self());
  const std::vector<unsigned> shards = WithStandIns(duty);
  const bool is_on_call = !seniors.empty() && !Passed(vigilant_until_);
  if (is_on_call) catalog_.peers.Tell(seniors, Ping());  // Which is how silence is found.
  if (changed) queue_.ForgetFailures();
  const auto is_put_off = [&, now = After(0s)](RunId run) { return queue_.IsPutOff(run, now); };
  const std::vector<unsigned> own = StewardedShards(*view, catalog_.peers.self());
  RunIndex::Backlog backlog;
  std::int64_t short_runs = 0;
  bool is_complete = true;
  for (const unsigned shard : shards) {
    const std::shared_ptr<ShardIndex> index = catalog_.indexer.Of(shard);
    if (!index->CatchUp()) return short_runs_ = -1, kBusyInterval;
    is_complete &= index->is_complete();
    // Or a steward that keeps restarting would never get to the end of its shard.
    if (const std::vector<NodeId> in_line = InLineFor(shard, *view);
        !index->is_complete() && std::ranges::count(own, shard) > 0 && in_line.size() > 1)
      catalog_.peers.Tell({&in_line[1], 1}, RepairSoon{shard});
    index->With([&](const RunIndex& runs) {
      backlog.Merge(runs.FindNeedy(*view, lost_, is_put_off));
      // Not those of a shard for which it only stands in, so that the nodes' counts add up to the cluster's.
      if (std::ranges::count(own, shard) > 0) short_runs += static_cast<std::int64_t>(runs.CountShort(*view));
    });
  }
  // It saw the view before the indexes had caught up, so it has asked no holder about the newest runs.
  if (!shards.empty()) catalog_.indexer.OnViewChanged();
  short_runs_ = is_complete ? short_runs : -1;
  queue_.Plan(backlog, *view, /*memory_bytes=*/32 * BufferBytes(32 << 20));  // An eighth of --memory.
  backlog_ = backlog.runs.size() + backlog.put_off.size();
  if (shards.empty() && !is_on_call) return 1h;
  if (backlog_ > 0 || !Passed(vigilant_until_)) return kBusyInterval;
  return view->slow.empty() ? kQuietInterval : kSlownessGrace;
}

std::set<NodeId> Repairer::TrackAbsences(const ClusterView& view, Deadline now) {
  std::set<NodeId> lost;
  for (std::uint32_t id = 0; id < view.hosts.size(); ++id) {
    const NodeId node{id};
    if (view.live.contains(node)) {
      absent_since_.erase(node);
    } else if (now - absent_since_.try_emplace(node, now).first->second >= kAbsenceGrace) {
      lost.insert(node);
    }
  }
  return lost;
}

std::set<NodeId> Repairer::TrackSlowness(const ClusterView& view, Deadline now) {
  std::erase_if(slow_since_, [&](const auto& node) { return !view.slow.contains(node.first); });
  std::set<std::pair<Deadline, NodeId>> by_age;
  for (const NodeId node : view.slow) by_age.emplace(slow_since_.try_emplace(node, now).first->second, node);
  std::set<NodeId> lasting;
  for (const auto& [since, node] : by_age) {
    if (now - since >= kSlownessGrace && lasting.size() < kMostSlowNodesRelieved) lasting.insert(node);
  }
  return lasting;
}

// One that is not read here is unread again after the next survey.
bool Repairer::ReadEntries() {
  std::map<RunId, NeedyRun> unread;
  std::vector<RunId> runs;
  for (const NeedyRun& needy : queue_.TakeUnread()) unread[runs.emplace_back(needy.run)] = needy;
  if (runs.empty()) return false;
  const Result<std::vector<StoredEntry>> entries = catalog_.table.Read(runs);
  if (!entries) return false;
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  for (const StoredEntry& stored : *entries) {
    const NeedyRun needy = unread.at(stored.entry.id);
    if (stored.revision != needy.revision) continue;
    unread.erase(needy.run);
    if (NeedsRepair(stored.entry, *view, lost_)) queue_.Add(needy, stored, *view);
  }
  for (const auto& [run, needy] : unread) catalog_.indexer.Of(RunTable::ShardOf(run))->Doubt(run);
  return true;
}

void Repairer::SendMessages() {
  for (RepairQueue::Message& message : queue_.TakeMessages()) {
    const auto post = [inbox = inbox_, id = message.id](const std::vector<Bytes>& replies) {
      const MutexLock lock(inbox->mutex);
      inbox->replies.emplace_back(id, DecodeReply<MendRuns::Reply>(replies.front()));
      inbox->wakeup.Ring();
    };
    catalog_.peers.Scatter({&message.holder, 1}, std::move(message.request), post);
  }
}

void Repairer::Commit(const std::vector<RunRepair>& finished) {
  std::vector<StoredEntry> outcomes;
  for (const RunRepair& repair : finished) {
    if (auto entry = repair.Outcome()) outcomes.push_back({*std::move(entry), repair.before().revision});
  }
  const Result<std::set<RunId>> written = catalog_.table.Replace(std::move(outcomes));
  for (const RunRepair& repair : finished) {
    const RunEntry& before = repair.before().entry;
    if (written && written->contains(before.id)) {
      // Those who are relieved may let go, and the others learn that the newcomers have their copies.
      const RunEntry after = *repair.Outcome();
      std::vector<NodeId> nodes = Relieved(before, after);
      if (!nodes.empty() || !before.acknowledged() || !after.acknowledged()) {
        nodes = catalog_.peers.view()->LiveFirst(std::move(nodes), after.Holders());
      }
      // Any that has a copy which the entry does not name will offer it.
      if (after.has_lost_part && !before.has_lost_part) {
        const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
        nodes = view->LiveFirst(std::move(nodes), LikelyHolders(*view, before.id));
      }
      catalog_.peers.Tell(nodes, ReviewRun{before.id});
      if (after.has_lost_part) ReportLoss(before.id);
      continue;
    }
    queue_.PutOff(before.id, After(0s));
    if (written) Complain(catalog_.table, repair);
  }
  if (!written) return spdlog::warn("cannot repair {} runs yet: {}", finished.size(), written.error().message);
  spdlog::info("repaired {} runs, and put off {}", written->size(), finished.size() - written->size());
}

}  // namespace tine
