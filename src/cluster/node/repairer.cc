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
  spdlog::error("run {}: one of its files is lost on all its holders; run the job again", ToString(run));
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

void Repairer::Run(const std::stop_token& stop) {
  Deadline rested;
  for (Deadline next_survey = After(1h); inbox_->wakeup.Sleep(next_survey - After(0s), stop);) {
    Replies replies;
    Answers answers;
    {
      const MutexLock lock(inbox_->mutex);
      replies.swap(inbox_->replies);
      answers.swap(inbox_->answers);
      if (std::exchange(inbox_->view_changed, false))
        next_survey = std::min(next_survey, std::max(After(kLeastPause), rested));
    }
    for (const auto& [message, reply] : replies) queue_.OnReply(message, reply, *catalog_.peers.view());
    for (const auto& [question, lacking] : answers) queue_.OnAnswer(question, lacking, *catalog_.peers.view());
    if (Passed(next_survey)) {
      const Deadline start = After(0s);
      const std::chrono::nanoseconds stands = Survey();
      // A survey grows with the number of runs, and nothing is sent or written meanwhile. Views may change without a
      // break, so without this rest a backlog would get one write for each survey.
      const std::chrono::nanoseconds rest = std::min<std::chrono::nanoseconds>(2 * (After(0s) - start), kLongestRest);
      rested = After(backlog_ > 0 && short_runs_ >= 0 ? rest : 0s);
      next_survey = std::max(After(stands), rested);
    }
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
  const bool changed = last.live != view->live || last.inactive != view->inactive || last.hosts != view->hosts;
  if (changed) vigilant_until_ = After(kVigilance);
  std::set<NodeId> lost = TrackAbsences(*view, After(0s));
  lost.merge(TrackSlowness(*view, After(0s)));
  const auto [shards, seniors] = RepairDutyOf(*view, catalog_.peers.self());
  const bool is_on_call = !seniors.empty() && !Passed(vigilant_until_);
  if (is_on_call) catalog_.peers.Tell(seniors, Ping());  // Which is how silence is found.
  Result<std::vector<StoredEntry>> runs;
  if (changed) queue_.ForgetFailures();
  // An eighth of --memory.
  RepairQueue::Shortlist needy(queue_, *view, 32 * BufferBytes(32 << 20), After(0s));
  // Not those of a shard for which it only stands in, so that the nodes' counts add up to the cluster's.
  const std::vector<unsigned> own = shards.empty() ? shards : StewardedShards(*view, catalog_.peers.self());
  std::int64_t short_runs = 0;
  const auto is_wanting = [&](const RunEntry& entry) {
    short_runs +=
        std::ranges::count(own, std::to_underlying(entry.id) % RunTable::kShards) > 0 && IsShortOfCopies(entry, *view);
    return NeedsRepair(entry, *view, lost) && needy.Add(entry);
  };
  if (!shards.empty()) runs = catalog_.table.List(shards, RunTable::Scope::kAll, nullptr, is_wanting);
  if (runs) SendQuestions();
  const std::optional<std::vector<RunId>> chosen = runs ? needy.Choose() : std::nullopt;
  if (chosen) runs = catalog_.table.Read(*chosen);

  short_runs_ = runs ? short_runs : -1;
  if (!runs) return kBusyInterval;
  queue_.Plan(*runs, *view, lost, After(0s), /*are_only_some=*/chosen.has_value());
  backlog_ = needy.count();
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

void Repairer::SendQuestions() {
  for (const Inventory::Question& question : queue_.TakeQuestions()) {
    const auto post = [inbox = inbox_, question](const std::vector<Bytes>& replies) {
      const MutexLock lock(inbox->mutex);
      inbox->answers.emplace_back(question, DecodeReply<OfferBlobs::Reply>(replies.front()));
      inbox->wakeup.Ring();
    };
    catalog_.peers.Scatter({&question.holder.node, 1}, OfferBlobs{question.roots}, post);
  }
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
