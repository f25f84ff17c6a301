#include "node/repairer.h"

#include <spdlog/spdlog.h>

#include "node/repair_batch.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kLeastPause = 250ms;
constexpr auto kBusyInterval = 1250ms;
constexpr auto kQuietInterval = 60s;
// After its lease has run out, a node has this long to come back before its copies are made elsewhere.
constexpr auto kAbsenceGrace = 3s;
// Runs that were being settled when a node went show up a little later.
constexpr auto kVigilance = kAbsenceGrace + 10s;
// Shards do not fall evenly, and the steward with the most must not be the last to finish.
constexpr std::size_t kLanesPerShard = 4;
constexpr std::size_t kMostLanes = kLanesPerShard * RunTable::kShards;

}  // namespace

Repairer::Repairer(const Catalog& catalog)
    : catalog_(catalog), lanes_(kMostLanes, kMostLanes), thread_(std::bind_front(&Repairer::Run, this)) {}

Repairer::~Repairer() { stop_lanes_.request_stop(); }

void Repairer::Run(const std::stop_token& stop) {
  for (std::chrono::nanoseconds pause = 1h; wakeup_.Sleep(pause, stop) && Sleep(kLeastPause, stop);) pause = Round();
}

std::chrono::nanoseconds Repairer::Round() {
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  const ClusterView last = std::exchange(last_view_, *view);
  const bool changed = last.live != view->live || last.inactive != view->inactive || last.hosts != view->hosts;
  if (changed) vigilant_until_ = After(kVigilance);
  std::set<NodeId> lost = TrackAbsences(*view, After(0s));
  const auto [shards, seniors] = RepairDutyOf(*view, catalog_.peers.self());
  const bool is_on_call = !seniors.empty() && !Passed(vigilant_until_);
  if (is_on_call) catalog_.peers.Tell(seniors, Ping());  // Which is how silence is found.
  Result<std::vector<StoredEntry>> runs;
  if (!shards.empty()) runs = catalog_.table.List(shards, RunTable::Scope::kAll);

  const std::lock_guard lock(mutex_);
  lost_ = std::move(lost);
  if (changed) queue_.ForgetFailures();
  if (!runs) return kBusyInterval;
  const std::size_t needy = queue_.Plan(*runs, *view, lost_, After(0s));
  backlog_ = needy;
  while (busy_lanes_ < std::min(kLanesPerShard * shards.size(), needy) &&
         lanes_.Post(std::bind_front(&Repairer::Work, this))) {
    ++busy_lanes_;
  }
  if (shards.empty() && !is_on_call) return 1h;
  return needy > 0 || !Passed(vigilant_until_) ? kBusyInterval : kQuietInterval;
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

void Repairer::Work() {
  while (!stop_lanes_.stop_requested()) {
    std::unique_lock lock(mutex_);
    const std::vector<RunId> batch = queue_.TakeBatch();
    if (batch.empty()) {
      --busy_lanes_;
      return;
    }
    const std::set<NodeId> lost = lost_;
    lock.unlock();
    const Result<std::set<RunId>> sound = RepairBatch(catalog_, batch, lost, stop_lanes_.get_token());
    if (!sound) spdlog::warn("cannot repair {} runs yet: {}", batch.size(), sound.error().message);
    lock.lock();
    for (const RunId run : batch) queue_.OnDone(run, sound && sound->contains(run), After(0s));
  }
}

}  // namespace tine
