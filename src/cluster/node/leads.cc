#include "cluster/node/leads.h"

#include "cluster/node/crash_log.h"
#include "cluster/node/reminders.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kTickInterval = 200ms;
constexpr std::size_t kMaxWaitingPerUser = 2000;
constexpr std::size_t kMostRecovering = 1000;
// Later news of a run that has ended finds that out from etcd. If that has gone back, the steward tells of it again.
constexpr auto kMemoryOfEnd = 10s;
constexpr std::size_t kMostEnded = 1000;

// Enough that the slots stay busy while some runs are starting or being saved.
LeadQueue::Limits LimitsFor(unsigned slots, std::uint64_t memory_bytes) {
  const std::size_t running = std::max(8U, 2 * slots);
  return {.running = running,
          .reserve = 2 * running,
          .head_starts = running,
          .waiting_per_user = kMaxWaitingPerUser,
          .memory_bytes = memory_bytes / 4};
}

// For a job that is too large for its entry. There are two copies, and the shortest argument grows sixteenfold when
// it is decoded. No job is taken to need all the room, so that it does not keep small ones waiting.
std::uint64_t BytesOfJob(const RunEntry& entry, std::uint64_t room_bytes) {
  constexpr std::uint64_t kMostBytesOfArguments = 16 << 20;
  const auto part = std::ranges::find(entry.parts, PartRole::kJob, &Part::role);
  if (part == entry.parts.end() || entry.stage != RunStage::kOpen) return 0;
  const std::uint64_t size = part->file.size;
  return std::min(std::min(32 * size, kMostBytesOfArguments) + 2 * size, room_bytes / 4 * 3);
}

}  // namespace

Leads::Leads(const Catalog& catalog, Engine& engine, unsigned slots)
    : catalog_(catalog),
      engine_(engine),
      slots_(slots),
      limits_(LimitsFor(slots, engine.memory_bytes())),
      queue_(limits_),
      chores_(1, kMaxWaitingPerUser),
      running_(limits_.total() + kMostRecovering),
      ticker_(std::bind_front(&Leads::Tick, this)) {}

Leads::~Leads() {
  ticker_ = {};
  chores_.Stop();
  std::unique_lock lock(mutex_);
  const std::map<RunId, Turn> turns = turns_;
  lock.unlock();
  for (const auto& [run, turn] : turns) turn.lead->Quit();
  running_.Stop();
}

void Leads::Learn(const StoredEntry& news) {
  if (news.IsDamaged()) return;  // Its steward will tell us again.
  const RunEntry& entry = news.entry;
  std::unique_lock lock(mutex_);
  if (const auto found = turns_.find(entry.id); found != turns_.end()) {
    found->second.last_news = After(0s);
    if (std::exchange(found->second.revision, news.revision) != news.revision) found->second.last_change = After(0s);
    const std::shared_ptr<Lead> lead = found->second.lead;
    lock.unlock();
    return lead->Learn(news);
  }
  if (entry.lead.node != catalog_.peers.self() || entry.stage >= RunStage::kSettled) return;
  const auto is_later = [&](const Ended& one) { return one.run == entry.id && one.version > entry.version; };
  while (!ended_.empty() && Passed(ended_.front().until)) ended_.pop_front();
  if (std::ranges::any_of(ended_, is_later)) return;  // It was sent before the run's end.
  const RunSpec& spec = entry.spec;
  const LeadQueue::Place place{spec.user, entry.status != RunStatus::kQueued, spec.priority, spec.submit_time,
                               BytesOfJob(entry, limits_.memory_bytes)};
  // A run that is taken up again may wait for its input log without end, so it joins the queue only once it has that.
  // Meanwhile it needs its thread, which is also what ends it if it is cancelled or its time runs out.
  const bool is_resumed = place.started_before && entry.stage == RunStage::kOpen;
  if (!is_resumed && !queue_.Add(entry.id, place, After(0s))) return Refuse(news);
  turns_[entry.id] = {.lead = std::make_shared<Lead>(catalog_, engine_, news),
                      .place_to_take = is_resumed ? std::optional(place) : std::nullopt,
                      .last_news = After(0s),
                      .revision = news.revision};
  is_resumed ? GiveThreadLocked({entry.id}) : StartDueLocked();
  if (turns_.size() == 1) wakeup_.Ring();
}

Result<std::shared_ptr<Lead>> Leads::Find(RunId run) const {
  const std::lock_guard lock(mutex_);
  const auto found = turns_.find(run);
  if (found != turns_.end()) return found->second.lead;
  return Fail(ErrorKind::kNotFound, "{} does not lead run {}", ToString(catalog_.peers.self()), ToString(run));
}

double Leads::RunsPerSlot() const {
  const double speed = engine_.relative_speed();
  const std::lock_guard lock(mutex_);
  // With the next one, it would be as loaded as a node of full speed that had so many now.
  return ((static_cast<double>(turns_.size() + 1) / speed) - 1) / slots_;
}

std::pair<std::size_t, std::size_t> Leads::Count() const {
  const std::lock_guard lock(mutex_);
  const std::size_t started = std::ranges::count_if(turns_, [](const auto& turn) { return turn.second.started; });
  return {started, turns_.size() - started};
}

// If this fails, the run's steward tells us of it again.
void Leads::Refuse(const StoredEntry& stored) {
  chores_.Post([this, stored] {
    std::ignore = catalog_.table.Update(stored, [&](RunEntry& entry) -> Result<bool> {
      if (entry.status != RunStatus::kQueued) return false;
      entry.EndWithoutResults(RunStatus::kRefused,
                              fmt::format("{} has too many runs waiting; submit it again later", entry.spec.user));
      entry.end_time = WallClock();
      return true;
    });
  });
}

void Leads::Inquire(std::vector<RunId> runs) {
  chores_.Post([this, runs = std::move(runs)] {
    for (const StoredEntry& current : catalog_.table.Read(runs).value_or(std::vector<StoredEntry>())) {
      const Result<std::shared_ptr<Lead>> lead = Find(current.entry.id);
      if (lead && current.revision == 0) (*lead)->Quit();
      if (lead && current.revision != 0) (*lead)->Learn(current);
    }
  });
}

void Leads::StartDueLocked() {
  while (const std::optional<LeadQueue::Start> start = queue_.Next()) {
    turns_.at(start->run).started = true;
    GiveThreadLocked(*start);
  }
}

void Leads::GiveThreadLocked(const LeadQueue::Start& start) {
  Turn& turn = turns_.at(start.run);
  if (std::exchange(turn.has_thread, true)) return;
  running_.Post([this, start, lead = turn.lead] {
    const CrashLog::Suspect suspect(start.run);
    lead->Run(start.head_start, std::bind_front(&Leads::AwaitTurn, this, start.run));
    const std::lock_guard lock(mutex_);
    ForgetLocked(start.run);
  });
}

Result<> Leads::AwaitTurn(RunId run, const std::stop_token& stop) {
  do {
    const std::lock_guard lock(mutex_);
    Turn& turn = turns_.at(run);
    if (auto place = std::exchange(turn.place_to_take, std::nullopt)) {
      std::ignore = queue_.Add(run, *std::move(place), After(0s));  // It was started before, so it is not refused.
      StartDueLocked();
    }
    if (turn.started) return {};
  } while (Sleep(kTickInterval, stop));
  return Fail(ErrorKind::kCancelled, "stopped");
}

void Leads::ForgetLocked(RunId run) {
  const Turn turn = std::move(turns_.extract(run).mapped());
  if (!turn.place_to_take) queue_.Remove(run);
  if (const RunEntry last = turn.lead->known().entry; last.stage >= RunStage::kSettled) {
    ended_.push_back({run, last.version, After(kMemoryOfEnd)});
    if (ended_.size() > kMostEnded) ended_.pop_front();
  }
  StartDueLocked();
}

void Leads::Tick(const std::stop_token& stop) {
  std::vector<std::pair<RunId, std::shared_ptr<Lead>>> leads;
  std::optional<std::pair<etcd::Incarnation, etcd::Era>> life;
  while (wakeup_.Sleep(std::exchange(leads, {}).empty() ? std::chrono::milliseconds(1h) : kTickInterval, stop)) {
    {
      const std::lock_guard lock(mutex_);
      // Its runs may have passed to others meanwhile, or been forgotten.
      const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
      const auto own = view->live.find(catalog_.peers.self());
      const std::pair now(own != view->live.end() ? own->second : kUnproven, catalog_.census.era());
      const bool has_rejoined = std::exchange(life, now).value_or(now) != now;
      std::vector<RunId> silent;
      for (auto& [run, turn] : turns_) {
        leads.emplace_back(run, turn.lead);
        const auto silence = Reminders::LongestSilence(turn.last_news - turn.last_change);
        if (!has_rejoined && !Passed(turn.last_news + catalog_.peers.health().timeout_scale()(silence))) continue;
        if (has_rejoined) turn.last_change = After(0s);
        turn.last_news = After(0s);
        silent.push_back(run);
      }
      if (!silent.empty()) Inquire(std::move(silent));
      for (const auto& [run, lead] : leads) {
        if (!lead->over() || turns_.at(run).has_thread) continue;
        lead->Close();
        ForgetLocked(run);
      }
    }
    for (const auto& [run, lead] : leads) lead->Tick(After(0s));
  }
}

}  // namespace tine
