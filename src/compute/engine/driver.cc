#include "compute/engine/driver.h"

#include "base/threads.h"

#include <spdlog/spdlog.h>

#include "compute/engine/attempt.h"
#include "compute/engine/kept_program.h"
#include "compute/engine/led_run.h"
#include "compute/engine/wire.h"
#include "runs/run/run_id.h"

namespace tine {

std::unique_ptr<Engine> Engine::Start(const Options& options, RunServices& services, Transport* transport) {
  return std::make_unique<engine::Driver>(options, services, transport);
}

namespace engine {
namespace {

using schedule::Scheduler;

constexpr std::chrono::seconds kIdleUntilProgramsGo{10};
constexpr std::uint64_t kMemoryPerWaitingRemake = 48 << 20;
constexpr std::uint64_t kShareOfMemoryWorthShedding = 128;
// An attempt ends within milliseconds, unless it has just begun to wait for the very relief that is ending it.
constexpr std::chrono::seconds kLongestGivingWay{1};
constexpr std::chrono::milliseconds kBetweenLooksAtSandboxes{250};
// All nodes may be stopping at once. A task can be saved only once its logged values are, which takes its lead, the
// log's holders and etcd.
constexpr std::chrono::seconds kStayForOthers{2};

std::uint64_t WindowBytes(const Engine::Options& options) {
  return std::min<std::uint64_t>(options.memory_bytes / (4 * options.slots), 256 << 20);
}

// The memory for a slot is enough for two sandboxes whose windows can be made no smaller.
std::size_t MostFetching(const Engine::Options& options) {
  return 2 * std::max(MostSlotsWithin(options.memory_bytes), options.slots) - options.slots;
}

std::vector<NodeId> KeepersOfHistories(Scheduler& scheduler) {
  std::vector<NodeId> nodes = scheduler.peers().Trusted();
  std::erase_if(nodes, IsTransient);
  return nodes;
}

schedule::Options SchedulerOptions(const Engine::Options& options, std::function<bool(RunId, const Hash&)> has_blob,
                                   std::function<std::uint32_t(RunId)> spill_faults,
                                   std::function<schedule::BlobTraffic(RunId)> traffic,
                                   std::function<bool(RunId, const Ref&)> may_be_packed,
                                   const CheckpointStore& checkpoints) {
  return {.self = options.node,
          .slots = options.slots,
          .result_bytes = options.memory_bytes / 16,
          .most_waiting_remakes = std::max<std::size_t>(options.memory_bytes / kMemoryPerWaitingRemake, 1),
          .most_fetching = MostFetching(options),
          .task_bytes = options.memory_bytes / 4 * 3,
          .has_blob = std::move(has_blob),
          .spill_faults = std::move(spill_faults),
          .traffic = std::move(traffic),
          .may_be_packed = std::move(may_be_packed),
          .checkpoints = std::bind_front(&CheckpointStore::List, &checkpoints)};
}

}  // namespace

Driver::Driver(const Options& options, RunServices& services, Transport* transport)
    : services_(services),
      transport_(transport),
      cache_(options.memory_bytes, options.spill_folder),
      histories_(options.history_folder),
      runners_(cache_.budget(), 2 * options.slots + 4, WindowBytes(options), options.program_folder),
      transfers_(*this, options, transport),
      checkpoints_(*this, options.checkpoint_folder, transport),
      scheduler_(SchedulerOptions(
          options,
          [this](RunId run, const Hash& hash) {
            const auto site = SiteOf(run);
            return site && site->cache->Contains(hash);
          },
          [this](RunId run) {
            const auto site = SiteOf(run);
            return site ? site->cache->spill_faults() : 0;
          },
          [this](RunId run) {
            const auto site = SiteOf(run);
            return site ? schedule::BlobTraffic{site->sent_bytes, site->received_bytes} : schedule::BlobTraffic();
          },
          [this](RunId run, const Ref& ref) {
            const auto site = SiteOf(run);
            const auto saved = site ? site->saved.lock() : nullptr;
            return saved && saved->MayHave(ref);
          },
          checkpoints_.store())),
      task_threads_(options.slots),
      scouts_(*this, options.slots),
      timer_(StartThread([this](const std::stop_token& stop) { KeepTime(stop); })) {
  cache_.budget().set_shed([this] { ShedResults(); });
  cache_.budget().set_spare(std::bind_front(&Driver::EndAttemptsToSpare, this));
  if (transport == nullptr) return;
  cache_.KeepMemoryFor(std::chrono::minutes(1));
  transport->Listen(Channel::kSchedule, [this](NodeId from, const Bytes& bytes) {
    const auto site = FindSite(RunOnWire(bytes));
    const Account::Scope scope(site ? &site->cache->account() : nullptr);
    const auto mail = FromWire<Mail>(bytes);
    // The scheduler sends again whatever it needs an answer to, so this costs only time.
    if (!mail) return spdlog::warn("dropped a message from {}: {}", ToString(from), mail.error().message);
    history_exchange_.OnMail(from, *mail);
    Tell([&](Scheduler& scheduler) {
      for (const schedule::Message& message : mail->messages) scheduler.OnMessage(from, message);
    });
  });
  transport->OnLoss([this](NodeId peer) { Tell([&](Scheduler& scheduler) { scheduler.OnLoss(peer); }); });
}

Driver::~Driver() {
  timer_ = {};
  cache_.budget().Stop();
  std::unique_lock lock(mutex_);
  closing_ = true;
  const auto attempts = std::exchange(attempts_, {});
  const auto sites = std::exchange(sites_, {});
  lock.unlock();
  for (const auto& [run, site] : sites) site->ended.request_stop();
  for (const auto& [serial, attempt] : attempts) attempt->Stop();
  scouts_.Stop();
  transfers_.Stop();
  checkpoints_.Stop();
  task_threads_.Stop();
  purger_.Stop();
}

void Driver::SetPeers(std::vector<NodeId> live, std::set<NodeId> failed) {
  node_count_ = std::max<std::size_t>(live.size(), 1);
  if (!alone()) Tell([&](Scheduler& scheduler) { scheduler.SetPeers(std::move(live), std::move(failed)); });
}

void Driver::ScaleTimeouts(double factor) {
  Tell([&](Scheduler& scheduler) { scheduler.ScaleTimeouts(factor); });
}

void Driver::SetRacks(std::vector<std::uint32_t> racks) {
  Tell([&](Scheduler& scheduler) { scheduler.SetRacks(std::move(racks)); });
}

void Driver::SetDraining(bool draining) {
  Tell([&](Scheduler& scheduler) { scheduler.SetDraining(draining || is_leaving_); });
}

void Driver::SaveTasks(Deadline give_up) {
  Tell([&](Scheduler& scheduler) { scheduler.SetDraining(is_leaving_ = true); });
  if (node_count_ > 1) std::this_thread::sleep_for(kStayForOthers);
  while (!Passed(give_up) && IsSavingTasks()) std::this_thread::sleep_for(Scheduler::kBusyTick);
  checkpoints_.KeepAll();
}

bool Driver::IsSavingTasks() {
  const std::lock_guard lock(mutex_);
  return scheduler_.IsSaving();
}

LastReport Driver::PrepareForAbort(RunId run, bool is_first) {
  const std::shared_ptr<Site> site = FindSite(run);
  if (!site) return {};
  if (is_first) site->last_commits.Ask();
  const std::lock_guard lock(mutex_);
  return {site->last_commits.are_owed(), scheduler_.CountForks(run)};
}

Result<std::unique_ptr<LedRun>> Driver::Lead(RunTicket ticket) {
  return Tell([&](Scheduler& scheduler) -> Result<std::unique_ptr<LedRun>> {
    TRY(scheduler.Lead(ticket));
    auto site = OpenSite(ticket.run);
    if (!site) {
      scheduler.Resign(ticket.run, ticket.epoch);
      return std::unexpected(site.error());
    }
    deferred_.emplace_back(
        [this, ticket, nodes = KeepersOfHistories(scheduler)] { history_exchange_.BeginSearch(ticket, nodes); });
    auto leadership = leaderships_[{ticket.run, ticket.epoch}] = std::make_shared<Leadership>();
    return MakeLedRun(*this, *std::move(site), ticket.epoch, std::move(leadership));
  });
}

void Driver::SaveHistory(const RunTicket& ticket, const HistoryFile& file) {
  history_exchange_.Save(ticket, file, Tell(KeepersOfHistories));
}

std::set<RunId> Driver::ListRunsOnDisk() {
  std::set<RunId> runs = KeptProgram::ListRuns(runners_.program_folder());
  for (const RunId run : checkpoints_.store().RunsUntouchedFor({})) runs.insert(run);
  return runs;
}

void Driver::RemoveFromDisk(const std::set<RunId>& runs) {
  KeptProgram::RemoveRuns(runners_.program_folder(), runs);
  for (const RunId run : runs) checkpoints_.RemoveRun(run);
}

Workload Driver::workload() {
  const std::lock_guard lock(mutex_);
  Workload workload = scheduler_.workload();
  workload.checkpoint_bytes = checkpoints_.store().size_bytes();
  workload.checkpoint_cpu = checkpoints_.spent();
  workload.sent_checkpoint_bytes = checkpoints_.sent_bytes();
  workload.sent_blob_bytes = transfers_.sent_bytes();
  return workload;
}

double Driver::relative_speed() {
  const std::lock_guard lock(mutex_);
  return scheduler_.relative_speed();
}

std::shared_ptr<Site> Driver::FindSite(RunId run) {
  const std::lock_guard lock(mutex_);
  return SiteOf(run);
}

std::shared_ptr<Leadership> Driver::FindLeadership(RunId run, Epoch epoch) {
  const std::lock_guard lock(mutex_);
  const auto found = leaderships_.find({run, epoch});
  return found == leaderships_.end() ? nullptr : found->second;
}

Driver::Turn::Turn(Driver& driver, std::shared_ptr<Lane>* next, Attempts* to_wake)
    : driver_(driver), next_(next), to_wake_(to_wake), lock_(driver.mutex_) {
  driver.scheduler_.Advance(std::chrono::steady_clock::now().time_since_epoch());
}

Driver::Turn::~Turn() {
  if (driver_.closing_) return;
  driver_.ApplyEffects(next_);
  const Deferred deferred = std::exchange(driver_.deferred_, {});
  const Attempts to_wake = std::exchange(driver_.to_wake_, {});
  lock_.unlock();
  for (const auto& action : deferred) action();
  for (const auto& attempt : to_wake) to_wake_ != nullptr ? to_wake_->push_back(attempt) : attempt->Wake();
}

void Driver::ApplyEffects(std::shared_ptr<Lane>* next) {
  scheduler_.TakeEffects(effects_);
  for (schedule::Effect& effect : effects_) {
    std::visit(
        [&]<class T>(T& alternative) {
          if constexpr (std::is_same_v<T, schedule::StartAttempt>) {
            Apply(alternative, next);
          } else {
            Apply(alternative);
          }
        },
        effect);
  }
  effects_.clear();
  SendOutbox();
  newest_lane_ = nullptr;
  if (tick_period_ == Scheduler::kBusyTick) return;
  const auto period = scheduler_.TickPeriod();
  if (period && (!tick_period_ || *period < *tick_period_)) {
    tick_period_ = period;
    tick_period_shortened_.notify_one();
  }
}

void Driver::Apply(schedule::StartAttempt& start, std::shared_ptr<Lane>* next) {
  auto site = OpenSite(start.id.run);
  if (!site) {
    deferred_.emplace_back([this, id = start.id, error = site.error()] {
      Tell([&](Scheduler& scheduler) { scheduler.Finish(id, error, {}); });
    });
    return;
  }
  const bool lined_up = start.lined_up;
  auto attempt = std::make_shared<Attempt>(*this, *std::move(site), std::move(start));
  attempts_.emplace(attempt->id().serial, attempt);
  if (!lined_up || !newest_lane_) BeginLane(next);
  if (lined_up && (young_lanes_.empty() || young_lanes_.back().lock() != newest_lane_)) {
    young_lanes_.push_back(newest_lane_);
  }
  newest_lane_->Add(std::move(attempt));
}

void Driver::BeginLane(std::shared_ptr<Lane>* next) {
  newest_lane_ = std::make_shared<Lane>();
  if (next != nullptr && !*next) {
    *next = newest_lane_;
  } else {
    deferred_.emplace_back([this, lane = newest_lane_] { Start(lane); });
  }
}

void Driver::Apply(schedule::Send& send) { outbox_[{send.to, send.message.run}].push_back(std::move(send.message)); }

void Driver::SendOutbox() {
  for (auto& [address, hashes] : std::exchange(blob_outbox_, {})) {
    const auto site = SiteOf(address.second);
    if (!site) continue;
    deferred_.emplace_back(
        [this, site, to = address.first, hashes = std::move(hashes)] { transfers_.SendBlobs(site, to, hashes); });
  }
  if (outbox_.empty()) return;
  deferred_.emplace_back([this, outbox = std::exchange(outbox_, {})]() mutable {
    for (auto& [address, messages] : outbox) {
      transport_->Send(address.first, Channel::kSchedule, ToWire(Mail{address.second, std::move(messages)}));
    }
  });
}

void Driver::Apply(const schedule::StopAttempt& stop) {
  const auto entry = attempts_.extract(stop.serial);
  if (entry) deferred_.emplace_back([attempt = entry.mapped()] { attempt->Stop(); });
}

void Driver::Apply(const schedule::WakeAttempt& wake) { to_wake_.push_back(attempts_.at(wake.serial)); }

void Driver::Apply(const schedule::ParkAttempt& park) {
  if (const auto attempt = attempts_.find(park.serial); attempt != attempts_.end()) {
    attempt->second->SetParked(park.is_parked);
  }
}

void Driver::Apply(schedule::ScoutChildren& order) {
  const auto site = SiteOf(order.run);
  if (!site) return;
  deferred_.emplace_back([this, site, order = std::move(order)]() mutable { scouts_.Post(site, std::move(order)); });
}

void Driver::Apply(const schedule::SendBlob& send) { blob_outbox_[{send.to, send.run}].push_back(send.hash); }

void Driver::Apply(schedule::SendSpares& send) {
  const auto site = SiteOf(send.keep.ticket.run);
  if (!site) return;
  deferred_.emplace_back(
      [this, site, send = std::move(send)]() mutable { transfers_.SendSpares(site, std::move(send)); });
}

void Driver::Apply(schedule::StoreSpares& store) {
  const auto site = OpenSite(store.run);
  if (!site) return;
  deferred_.emplace_back(
      [this, site, blobs = std::move(store.blobs)]() mutable { transfers_.StoreSpares(*site, std::move(blobs)); });
}

void Driver::Apply(const schedule::LoadSaved& load) {
  deferred_.emplace_back([this, load, site = OpenSite(load.ticket->run)] {
    if (site) return transfers_.LoadSaved(*site, load);
    Tell([&](Scheduler& scheduler) { scheduler.OnSavedMissing(load.ticket->run, load.hash, site.error()); });
  });
}

void Driver::Apply(const schedule::LoadPacked& load) {
  const auto site = SiteOf(load.run);
  if (!site) return;
  deferred_.emplace_back(
      [this, site, saved = site->saved, ref = load.ref] { transfers_.LoadPacked(site, saved, ref); });
}

void Driver::Apply(const schedule::FetchEnded& ended) {
  const auto site = SiteOf(ended.run);
  if (!site) return;
  deferred_.emplace_back(
      [ended, site] { site->blobs.Announce(ended.hash, ended.error ? std::unexpected(*ended.error) : Result<>()); });
}

void Driver::Apply(const schedule::RootEnded& ended) {
  const auto found = leaderships_.find({ended.run, ended.epoch});
  if (found == leaderships_.end()) return;
  deferred_.emplace_back([ended, leadership = found->second] { leadership->OnRootEnded(ended.ending); });
  const Error* error = std::get_if<Error>(&ended.ending);
  if (error != nullptr && error->kind == ErrorKind::kCancelled) leaderships_.erase(found);
}

void Driver::Apply(const schedule::DoubtLead& doubt) {
  deferred_.emplace_back([this, doubt] { services_.DoubtLead(*doubt.ticket); });
}

void Driver::Apply(const schedule::Stalled& stalled) {
  deferred_.emplace_back(
      [stalled] { spdlog::warn("run {}: {}; it starts again", ToString(stalled.run), stalled.how); });
}

void Driver::Apply(const schedule::TakeCheckpoint& take) {
  if (const auto attempt = attempts_.find(take.serial); attempt != attempts_.end())
    attempt->second->TakeCheckpointSoon();
}

void Driver::Apply(const schedule::CopyCheckpoint& copy) {
  deferred_.emplace_back([this, copy] { checkpoints_.Copy(copy); });
}

void Driver::Apply(const schedule::RemoveCheckpoint& remove) {
  deferred_.emplace_back([this, remove] { checkpoints_.Remove(remove); });
}

void Driver::Apply(const schedule::ForgetRun& forget) {
  if (forget.is_over) deferred_.emplace_back([this, run = forget.run] { checkpoints_.RemoveRun(run); });
  auto entry = sites_.extract(forget.run);
  if (!entry) return;
  deferred_.emplace_back([this, site = entry.mapped()] {
    history_exchange_.EndSearch(site->run);
    site->ended.request_stop();
    purger_.Post([this, site] { runners_.Purge(*site); });
  });
}

Result<std::shared_ptr<Site>> Driver::OpenSite(RunId run) {
  if (auto site = SiteOf(run)) return site;
  auto cache = TRY(cache_.OpenRun(run));
  cache->set_spool(services().SpoolFor(run));
  return sites_[run] = std::make_shared<Site>(run, std::move(cache));
}

std::shared_ptr<Site> Driver::SiteOf(RunId run) const {
  const auto site = sites_.find(run);
  return site == sites_.end() ? nullptr : site->second;
}

void Driver::Report(Lane::Contents& contents) {
  for (auto& [attempt, outcome] : contents.finished) {
    attempts_.erase(attempt->id().serial);
    scheduler_.Finish(attempt->id(), std::move(outcome.ending), outcome.cost);
  }
  if (contents.running) scheduler_.Promote(contents.running->id());
  for (const auto& attempt : contents.waiting) scheduler_.PutBack(attempt->id());
}

void Driver::BreakUpSlowLanes() {
  for (const auto& weak : std::exchange(older_lanes_, std::exchange(young_lanes_, {}))) {
    if (const auto lane = weak.lock()) {
      Lane::Contents contents = lane->Take();
      Report(contents);
    }
  }
}

// So that children which are never joined do not have a job aborted. The next turn has them run again.
void Driver::ShedResults() {
  const std::uint64_t least_bytes = cache_.budget().limit_bytes() / kShareOfMemoryWorthShedding;
  const std::lock_guard lock(mutex_);
  for (const auto& [run, site] : sites_) {
    if (scheduler_.BytesToShed(run) >= least_bytes) scheduler_.ShedResults(run);
  }
}

// A task that waits cannot give back its window or what it has made. One that a join is waiting for uses up an attempt
// by this, so that it cannot go on for ever.
void Driver::EndAttemptsToSpare(RunId run, bool is_modest) {
  std::vector<std::pair<std::shared_ptr<Attempt>, bool>> ending;
  std::unique_lock lock(mutex_);
  for (const auto& [serial, attempt] : attempts_) {
    const schedule::AttemptId& id = attempt->id();
    if ((id.run == run && scheduler_.IsInUnawaitedTree(id)) || (is_modest && scheduler_.IsYoungAndFetching(id))) {
      ending.emplace_back(attempt, scheduler_.IsAwaited(id));
    }
  }
  lock.unlock();
  for (const auto& [attempt, is_awaited] : ending) attempt->GiveWay(is_awaited);
  const auto is_under_way = [](const auto& one) { return one.first->is_under_way(); };
  const Deadline give_up = After(kLongestGivingWay);
  while (std::ranges::any_of(ending, is_under_way) && !Passed(give_up))
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

void Driver::AbortRunsOverBudget() {
  for (const auto& [run, site] : sites_) {
    const Result<> going = site->cache->account().Check();
    if (!going) scheduler_.Abort(run, going.error().message, going.error().code);
  }
}

void Driver::LookAtSandboxes() {
  const auto now = std::chrono::steady_clock::now();
  if (now - looked_at_sandboxes_ < kBetweenLooksAtSandboxes) return;
  const schedule::Duration gap = now - std::exchange(looked_at_sandboxes_, now);
  for (const auto& [serial, attempt] : attempts_) {
    const schedule::AttemptId& id = attempt->id();
    const auto [verdict, offered, used] = attempt->turn_watch().Look(gap);
    if (offered > schedule::Duration()) scheduler_.OnTurns(id, offered, used);
    if (verdict == TurnWatch::Verdict::kCrawling) scheduler_.OnCrawling(id);
    if (verdict != TurnWatch::Verdict::kStopped) continue;
    // Its thread is not waited for: a process that is stuck in the kernel cannot even die.
    const Error error{ErrorKind::kUnavailable,
                      fmt::format("a task's sandbox process got no processor time for {} s; it may have been stopped",
                                  TurnWatch::kLongestStop / std::chrono::seconds(1))};
    scheduler_.FailAttempt(id, error);
    if (alone()) continue;  // It shares its output with the job.
    deferred_.emplace_back([id, error] {
      spdlog::info("run {}: an attempt at task {} ended: {}", ToString(id.run), id.task.ToString(), error.message);
    });
  }
  scheduler_.OnOwnThreads(std::chrono::duration<std::clock_t, std::ratio<1, CLOCKS_PER_SEC>>(std::clock()));
}

void Driver::Start(std::shared_ptr<Lane> lane) {
  if (!lane) return;
  task_threads_.Post([this, lane = std::move(lane)]() mutable {
    while (lane) {
      CoreSeat::Take();
      lane->Run(runners_);
      CoreSeat::Leave();  // For its parent, if that is what the slot goes to.
      lane = ended_lanes_.Leave(std::move(lane)) ? ReportEndedLanes() : nullptr;
    }
  });
}

void Driver::RunHere(Lane& lane) {
  lane.Run(runners_);
  Lane::Contents contents = lane.Take();
  Tell([&](Scheduler&) { Report(contents); });
}

std::shared_ptr<Lane> Driver::ReportEndedLanes() {
  std::vector<std::shared_ptr<Lane>> next;
  Attempts to_wake;
  for (auto lanes = ended_lanes_.Take(); !lanes.empty(); lanes = ended_lanes_.Take()) {
    for (const auto& lane : lanes) {
      Lane::Contents contents = lane->Take();
      const Turn turn(*this, &next.emplace_back(), &to_wake);
      Report(contents);
    }
  }
  // Only now, since a thread that is woken may take this one's core, and nobody would be at the desk.
  std::erase(next, nullptr);
  if (!next.empty()) CoreSeat::Take();
  for (const auto& attempt : to_wake) attempt->Wake();
  for (; next.size() > 1; next.pop_back()) Start(next.back());
  return next.empty() ? nullptr : next.front();
}

void Driver::TakeBackIfSlow(const std::shared_ptr<Lane>& lane) {
  const std::lock_guard lock(mutex_);
  young_lanes_.push_back(lane);
}

void Driver::KeepTime(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    Tell([&](Scheduler& scheduler) {
      BreakUpSlowLanes();
      AbortRunsOverBudget();
      LookAtSandboxes();
      scheduler.Tick();
      tick_period_ = scheduler.TickPeriod();
    });
    checkpoints_.Sweep();
    std::unique_lock lock(mutex_);
    const auto has_runs = [&] { return tick_period_.has_value(); };
    if (!tick_period_shortened_.wait_for(lock, stop, kIdleUntilProgramsGo, has_runs)) runners_.ForgetPrograms();
    if (checkpoints_.store().size_bytes() == 0) tick_period_shortened_.wait(lock, stop, has_runs);
    while (tick_period_) {
      const schedule::Duration period = *tick_period_;
      if (!tick_period_shortened_.wait_for(lock, stop, period, [&] { return tick_period_ != period; })) break;
    }
  }
}

}  // namespace engine
}  // namespace tine
