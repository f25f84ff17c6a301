#include "cluster/node/lead.h"

#include <spdlog/spdlog.h>

#include "base/error_code.h"
#include "base/threads.h"
#include "cluster/catalog/upkeep.h"
#include "cluster/node/computation_tests.h"
#include "cluster/node/memory_pause.h"
#include "cluster/node/progress_caretaker.h"
#include "cluster/node/room.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// A lead that the kernel kills for its memory, or whose stack overflows, cannot say so; see CrashLog. Faults that are
// no run's doing come nowhere near this many, while no task ends.
constexpr std::uint64_t kMostLeadsWithoutProgress = 100;
// A file is taken to be lost once all its holders have said so this often in a row, which takes some seconds.
constexpr unsigned kTriesAtLostFile = 10;

constexpr std::uint32_t kMostSecondsBetweenTriesAtAbort = 30;
constexpr auto kBetweenTriesForRoom = 2s;

// In a row, though it could read between them.
constexpr unsigned kLostWritesBeforeRelief = 3;

// A tick that comes this long after the last shows that the node was held up.
constexpr auto kOwnPause = 2s;

// The time of day lies between these, if at most one of the clocks that gave them is wrong.
struct TimeOfDay {
  std::chrono::milliseconds earliest;
  std::chrono::milliseconds latest;
};

// A timeout runs from one lead's claim to another's. Only that is worth asking other nodes for the time.
TimeOfDay TimeOfClaim(Peers& peers, const RunEntry& entry, const std::stop_token& stop) {
  std::vector<std::chrono::milliseconds> clocks;
  if (entry.spec.timeout) {
    // Not only live nodes: one that has just started knows of none but itself.
    const std::shared_ptr<const ClusterView> view = peers.view();
    std::vector<NodeId> nodes;
    for (std::uint32_t id = 0; id < view->hosts.size(); ++id) {
      if (!view->inactive.contains(NodeId{id})) nodes.push_back(NodeId{id});
    }
    nodes = Rank(KeyOf(entry.id), std::move(nodes));
    std::ranges::stable_partition(nodes,
                                  [&](NodeId node) { return view->live.contains(node) && view->IsWilling(node); });
    nodes.resize(std::min(nodes.size(), kCopies));
    for (const auto& reply : Errand(peers, stop).AskAll(nodes, ReadClock())) {
      if (reply) clocks.push_back(reply->now);
    }
  }
  if (clocks.empty()) clocks.push_back(WallClock());
  std::ranges::sort(clocks);
  return {clocks[(clocks.size() - 1) / 2], clocks[clocks.size() / 2]};
}

// Even an aborted run's text is saved, on three disks, so endless text must be stopped long before they are full.
Result<> CheckRoomForText(std::uint64_t text_bytes, const Vault& vault) {
  constexpr std::uint64_t kAlwaysAllowedBytes = 16 << 20;
  if (text_bytes <= kAlwaysAllowedBytes || text_bytes <= vault.FreeBytes() / 4) return {};
  return Fail(ErrorKind::kAbort, "it printed {} MiB, over a quarter of what its lead's disk has left; print less",
              text_bytes >> 20);
}

std::uint64_t CountFruitlessLeads(const RunEntry& entry) {
  const Epoch advanced = entry.progress ? std::min(entry.progress->advanced_in, entry.epoch) : Epoch{};
  return std::to_underlying(entry.epoch) - std::to_underlying(advanced);
}

Error TimeoutOf(const RunEntry& entry) {
  return {ErrorKind::kAbort, fmt::format("its --timeout of {} s ran out", *entry.spec.timeout / 1.0s)};
}

bool ShouldLeave(const ClusterView& view, NodeId self) {
  return view.inactive.contains(self) &&
         std::ranges::any_of(view.LiveNodes(), [&](NodeId node) { return view.IsWilling(node); });
}

}  // namespace

Lead::Lead(const Catalog& catalog, Engine& engine, StoredEntry assigned)
    : catalog_(catalog),
      engine_(engine),
      run_(assigned.entry.id),
      known_(std::move(assigned)),
      epoch_(known_.entry.epoch),
      audience_(known_.entry.spec, After(0s)) {}

void Lead::Run(bool head_start, Computation::AwaitTurn await_turn) {
  head_start_ = head_start;
  await_turn_ = std::move(await_turn);
  if (const Result<> done = Conduct(); !done) {
    spdlog::info("run {}: no longer leading it: {}", ToString(run_), done.error().message);
  }
  Close();
  std::shared_ptr<Computation> computation;
  {
    std::jthread aborter;  // It is joined once the lock is free.
    const std::lock_guard lock(mutex_);
    aborter.swap(aborter_);
    computation.swap(computation_);
  }
  if (!computation) return;
  if (known().entry.stage != RunStage::kOpen) computation->run().End();
  computation->StopSaving();
  // Any that the entry does not name may let go.
  if (known().entry.stage >= RunStage::kSettled) catalog_.peers.Tell(computation->packs().nodes(), ReviewRun{run_});
}

void Lead::Close() {
  const std::lock_guard lock(mutex_);
  if (known_.entry.stage == RunStage::kSettled) return audience_.Close(known_.entry);
  audience_.Close(Fail(ErrorKind::kNotFound, "{} no longer leads the run", ToString(catalog_.peers.self())));
}

void Lead::Quit() {
  life_.request_stop();
  work_.request_stop();
}

Result<> Lead::Conduct() {
  const RunEntry claimed = TRY(Claim());
  if (claimed.stage == RunStage::kOpen) {
    // A read that waits for a lost blob ends only with the root. A later epoch wants the run's results left alone.
    const std::stop_callback end_run(work_.get_token(), [&] {
      if (const auto running = computation(); running && !superseded_) {
        over() ? (*running)->run().End() : (*running)->run().Halt();
      }
    });
    if (const Result<> answered = ComputeAnswer(claimed); !answered) {
      std::unique_lock lock(mutex_);
      const Error why = NameFullDisk(abort_reason_.value_or(answered.error()), catalog_.vault);
      const bool may_hand_over = known_.entry.handovers < kMaxHandovers;
      const bool deserves_second_lead = known_.entry.handovers == 0 && why.code == ErrorCode::kOutOfAttempts;
      lock.unlock();
      if (over() || why.kind == ErrorKind::kCancelled) return answered;
      if (why.code == ErrorCode::kCrowdedOut && CountFruitlessLeads(known().entry) < kMostLeadsWithoutProgress) {
        return StandBack(why);
      }
      const bool is_blameless = why.code == ErrorCode::kRootCrawls || why.code == ErrorCode::kMustStartAgain;
      const bool is_this_nodes = IsTroubleOnThisNode(why) || why.code == ErrorCode::kToolUnfit;
      const bool moves_anyway = (is_this_nodes && may_hand_over) || deserves_second_lead || is_blameless;
      // The next node in turn may well be full too.
      const bool may_lack_room = !moves_anyway && (is_this_nodes || why.code == ErrorCode::kOutOfAttempts);
      const std::optional<Member> roomier = may_lack_room ? FindRoomierLead() : std::nullopt;
      const bool hands_over = moves_anyway || roomier;
      spdlog::warn("run {}: {}{}", ToString(run_), why.message, hands_over ? "; another node will lead it" : "");
      if (const auto running = computation(); running && is_blameless) (*running)->SaveProgress(life_.get_token());
      if (const auto running = computation(); running && hands_over && work_.stop_requested()) (*running)->run().End();
      TRY(hands_over ? HandOver(/*counts=*/!is_blameless, roomier) : RecordAbort(why));
    }
  }
  return Settle();
}

Result<RunEntry> Lead::Claim() {
  const TimeOfDay now = TimeOfClaim(catalog_.peers, known().entry, life_.get_token());
  TRY(Write(RunStage::kOpen, [&](RunEntry& entry) -> Result<> {
    entry.epoch = Epoch{std::to_underlying(entry.epoch) + 1};
    if (std::exchange(entry.status, RunStatus::kRunning) == RunStatus::kQueued) entry.start_time = now.latest;
    return {};
  }));
  const std::lock_guard lock(mutex_);
  if (known_.entry.epoch != epoch_) return Fail(ErrorKind::kCancelled, "a later epoch has begun");
  if (known_.entry.stage >= RunStage::kSettled) return Fail(ErrorKind::kCancelled, "it had already ended");
  start_ = After(0s) - std::max(now.earliest - known_.entry.start_time, 0ms);
  spdlog::info("run {}: leading it in epoch {}", ToString(run_), std::to_underlying(epoch_));
  return known_.entry;
}

Result<> Lead::ComputeAnswer(RunEntry claimed) {
  const std::stop_token stop = work_.get_token();
  if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "stopped");
  if (CountFruitlessLeads(claimed) > kMostLeadsWithoutProgress) {
    return Fail(ErrorKind::kAbort, "it has lost {} leads, and may be what ends them; see those nodes' logs",
                kMostLeadsWithoutProgress);
  }
  if (claimed.spec.verify) claimed = TRY(verifier().Begin(std::move(claimed)));
  Computation::Hooks hooks = ComputationHooks();
  hooks.show = [this](const TaskId& /*task*/, abi::Stream stream, ByteView text) { return AddText(stream, text); };
  const auto computation =
      TRY(Computation::Start(catalog_, engine_, claimed, head_start_, std::move(hooks), await_turn_, stop));
  SetComputation(computation);
  const TaskResult root = TRY(computation->Compute(stop));
  Recorder::Hooks recording = RecorderHooks();
  recording.approve = [&](const RunRecord& record) -> Result<> {
    TRY(quota_.Check(known().entry, record));
    if (!claimed.verification) return {};
    if (!claimed.verification->first_answer) computation->SaveProgress(stop);
    computation->StopSaving();
    if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "stopped");
    return verifier().Check(known().entry, record, catalog_.vault, [&] { computation->run().End(); });
  };
  return Recorder(catalog_, *computation, start_, std::move(recording), stop).RecordAnswer(root);
}

Computation::Hooks Lead::ComputationHooks() {
  const auto name_log = [this](const LogPlace& place) -> Result<> {
    TRY(WriteOpen([&](RunEntry& entry) { entry.log = place; }));
    // Before any value in the log is used. If etcd forgot the log unnoticed, the run would begin afresh with others.
    if (const Result<> saved = catalog_.census.RememberWrites(); !saved) {
      spdlog::debug("cannot save the era: {}", saved.error().message);
    }
    return {};
  };
  // The workers keep their tasks, as when a lead is lost. RecordAbort moves a run that is being aborted.
  const auto leave_full_disk = [this] {
    const std::optional<Member> next = FindRoomierLead();
    if (const std::lock_guard lock(mutex_); !next || abort_reason_ || is_recording_abort_) return;
    spdlog::warn("run {}: its lead's disk is too full; another node will lead it", ToString(run_));
    std::ignore = HandOver(/*counts=*/false, next);  // It is called again if this fails.
  };
  const auto start_again = [this] {
    if (const std::lock_guard lock(mutex_);
        abort_reason_ || is_recording_abort_ || CountFruitlessLeads(known_.entry) >= kMostLeadsWithoutProgress / 2) {
      return;
    }
    const std::string why = "its lead's vault has dropped what it had published";
    const std::optional<Member> next = PickAfter(*catalog_.peers.view(), KeyOf(run_), catalog_.peers.self());
    // A handover to this node would not end this lead.
    if (!next || next->node == catalog_.peers.self()) {
      return Abort(Fail(ErrorKind::kUnavailable, ErrorCode::kMustStartAgain, "{}", why).error());
    }
    spdlog::warn("run {}: {}; it gets a new lead", ToString(run_), why);
    std::ignore = HandOver(/*counts=*/false, next);  // Likewise.
  };
  const auto check_quota = [this](std::uint64_t bytes) {
    if (const Result<> fits = quota_.Check(known().entry, bytes); !fits) AbortSoon(fits.error());
  };
  return {.log = {.name = name_log,
                  .abort = std::bind_front(&Lead::Abort, this),
                  .say_wait = std::bind_front(&Lead::SayWait, this)},
          .entry = {.read = [this] { return known().entry; },
                    .write = std::bind_front(&Lead::WriteOpen, this),
                    .leave_full_disk = leave_full_disk,
                    .start_again = start_again,
                    .on_stored = check_quota,
                    .sent = sent_progress_},
          .say_awaited = std::bind_front(&Lead::SayAwaited, this)};
}

// It waits even in the bin, from which it may be restored. A purge ends the wait.
void Lead::SayAwaited(std::span<const NodeId> holders) {
  SayWait(fmt::format("its saved tasks and text on {}; start any of those, or remove them if they are lost",
                      NameNodes(holders)));
}

bool Lead::HasTimedOutLocked(Deadline now) const {
  const auto& timeout = known_.entry.spec.timeout;
  return timeout && now > start_ && (now - start_) / 1ms >= *timeout / 1ms;
}

Recorder::Hooks Lead::RecorderHooks() {
  return {.entry = [this] { return known().entry; },
          .write = std::bind_front(&Lead::Write, this, RunStage::kOpen),
          .say_wait = std::bind_front(&Lead::SayWait, this),
          .leave_full_disk = ComputationHooks().entry.leave_full_disk};
}

void Lead::SetComputation(std::shared_ptr<Computation> computation) {
  const std::lock_guard lock(mutex_);
  computation_ = std::move(computation);
}

Result<> Lead::AddText(abi::Stream stream, ByteView text) {
  if (Result<> room = CheckRoomForText(text_bytes_ += text.size(), catalog_.vault); !room) {
    Abort(room.error());
    return room;
  }
  const std::lock_guard lock(mutex_);
  audience_.AddText(stream, text, /*is_held_back=*/true);
  return {};
}

Result<> Lead::RecordAbort(const Error& why) {
  const RunStatus status = StatusAfter(why);
  is_recording_abort_ = true;
  Error failure;
  // An earlier lead's tasks may still be running. They are to be stopped, and tests keep what they have written.
  const auto may_have_tasks = [&](const RunEntry& entry) {
    return status == RunStatus::kAborted && entry.epoch > Epoch{1} && (entry.cancelled || entry.spec.test_count > 0);
  };
  if (const RunEntry entry = known().entry; !computation() && (entry.progress || may_have_tasks(entry))) {
    const auto started = Computation::StartToAbort(catalog_, engine_, entry, ComputationHooks(), life_.get_token());
    started ? SetComputation(*started) : void(failure = started.error());
  }
  std::string reason = why.message;
  if (const auto running = computation()) {
    if (status == RunStatus::kAborted) (*running)->PartFromTests(life_.get_token());
    Recorder recorder(catalog_, **running, start_, RecorderHooks(), life_.get_token());
    // A full disk might take a record that leaves out whatever is in no pack.
    const bool may_move = status == RunStatus::kAborted && (known().entry.progress || (*running)->has_stopped_tests());
    const bool is_full = catalog_.vault.FreeBytes() < kLeastUsefulBytes;
    if (const auto next = may_move && is_full ? FindRoomierLead() : std::nullopt) return HandOverAbort(why, *next);
    Result<> recorded = recorder.RecordAbort(why);
    for (bool has_waited = false;;) {
      if (recorded || over()) return recorded;
      if (const auto next = may_move ? FindRoomierLead() : std::nullopt) return HandOverAbort(why, *next);
      if (NeedsRoomForAbort()) {
        has_waited = true;
        (*running)->run().End();  // This frees what its tasks have spilled.
        SayWait("room to record its abort, which keeps its saved tasks; make room on any disk, or `tine rm` the run");
        Sleep(1s, life_.get_token());
        continue;
      }
      if (!std::exchange(has_waited, false)) break;
      recorded = recorder.RecordAbort(why);
    }
    // This vault may have dropped text at a write that failed. A new lead begins from the saved progress.
    const bool lacks_blob =
        recorded.error().kind == ErrorKind::kNotFound && recorded.error().code != ErrorCode::kPackLost;
    if (lacks_blob && known().entry.must_keep_progress()) return PassOnAbort(why, recorded.error());
    Result<> less = recorder.RecordLessOfAbort(why, recorded.error());
    // It is the other nodes' disks that refuse, so no other lead would do better.
    while (!less && less.error().kind == ErrorKind::kAbort && known().entry.must_keep_progress() &&
           !NeedsRoomForAbort() && !over()) {
      SayWait("room on enough disks to record its abort, which keeps its saved tasks; make room, or `tine rm` the run");
      if (Sleep(kBetweenTriesForRoom, life_.get_token())) less = recorder.RecordLessOfAbort(why, recorded.error());
    }
    if (less || over()) return less;
    failure = less.error();
    (*running)->StopSaving();
    if (may_move)
      reason += "; what had finished could not be kept: " + NameFullDisk(recorded.error(), catalog_.vault).message;
  }
  if (known().entry.must_keep_progress()) return PassOnAbort(why, failure);
  return Persist(run_, life_.get_token(), UINT_MAX, [&] {
    return Write(RunStage::kOpen, [&](RunEntry& entry) -> Result<> {
      entry.EndWithoutResults(status, reason, entry.reason_code);
      entry.end_time = WallClock();
      return {};
    });
  });
}

bool Lead::NeedsRoomForAbort() const {
  return known().entry.must_keep_progress() && catalog_.vault.FreeBytes() < kLeastUsefulBytes;
}

Result<> Lead::PassOnAbort(const Error& why, const Error& failure) {
  if (over()) return Fail(ErrorKind::kCancelled, "stopped");
  SayWait(fmt::format("a lead that can record its abort with all that it has shown ({}); `tine rm` the run to give up",
                      NameFullDisk(failure, catalog_.vault).message));
  Sleep(1s * std::min(known().entry.handovers, kMostSecondsBetweenTriesAtAbort), life_.get_token());
  const Member self = known().entry.lead;
  return HandOverAbort(
      why, FindRoomierLead().value_or(PickAfter(*catalog_.peers.view(), KeyOf(run_), self.node).value_or(self)));
}

std::optional<Member> Lead::FindRoomierLead() {
  const std::uint64_t free_bytes = catalog_.vault.state() ? catalog_.vault.FreeBytes() : 0;
  if (free_bytes >= kBytesSparedByPacks || known().entry.handovers >= 2 * kMaxHandovers) return std::nullopt;
  const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
  std::vector<NodeId> nodes = LikelyHolders(*view, run_);
  std::erase_if(nodes, [&](NodeId node) { return node == catalog_.peers.self() || !view->IsWilling(node); });
  const auto rooms = Errand(catalog_.peers, life_.get_token()).AskAll(nodes, MeasureRoom());
  const auto most = std::ranges::max_element(rooms, {}, [](const auto& room) { return room.value_or(0); });
  if (most == rooms.end() || most->value_or(0) < 2 * std::max(free_bytes, kLeastUsefulBytes)) return std::nullopt;
  const NodeId node = nodes[most - rooms.begin()];
  return Member{node, view->live.at(node)};
}

Result<> Lead::HandOverAbort(const Error& why, const Member& next) {
  if (const auto running = computation()) (*running)->SaveProgress(life_.get_token());
  TRY(Persist(run_, life_.get_token(), UINT_MAX, [&] {
    return WriteOpen([&](RunEntry& entry) {
      entry.cancelled = true;
      entry.reason = why.message;
      entry.lead = next;
      ++entry.handovers;
    });
  }));
  catalog_.TellLeadOf(known());
  return Fail(ErrorKind::kCancelled, "handed over to {}, which is to record its abort", ToString(next.node));
}

Result<> Lead::StandBack(const Error& why) {
  if (const auto running = computation()) {
    (*running)->SaveProgress(life_.get_token());
    (*running)->StopSaving();
    (*running)->run().End();
    SetComputation(nullptr);
  }
  SayWait("memory: " + why.message);
  std::unique_lock lock(mutex_);
  auto time_left = known_.entry.spec.timeout;
  if (time_left) *time_left -= std::chrono::floor<std::chrono::milliseconds>(std::max(After(0s), start_) - start_);
  const Epoch epoch = known_.entry.epoch;
  lock.unlock();
  {
    const std::jthread caretaker = LookAfterProgress(catalog_, ComputationHooks().entry);
    Sleep(PauseForMemory(std::to_underlying(run_), std::to_underlying(epoch), time_left), work_.get_token());
  }
  return HandOver(/*counts=*/false, std::nullopt);
}

Result<> Lead::HandOver(bool counts, std::optional<Member> next) {
  TRY(Write(RunStage::kOpen, [&](RunEntry& entry) -> Result<> {
    entry.handovers += counts ? 1 : 0;
    entry.lead = next ? *next : PickAfter(*catalog_.peers.view(), KeyOf(run_), entry.lead.node).value_or(entry.lead);
    return {};
  }));
  catalog_.TellLeadOf(known());
  return Fail(ErrorKind::kCancelled, "handed over to {}", ToString(known().entry.lead.node));
}

Result<> Lead::Settle() {
  const RunEntry recorded = known().entry;
  unsigned failures = 0;
  unsigned misses = 0;
  TRY(Persist(run_, life_.get_token(), UINT_MAX, [&] {
    return Write(RunStage::kRecorded, [&](RunEntry& entry) -> Result<> {
      const Result<> secured = catalog_.SecureAsSettled(entry, Catalog::Sources::kOwnVaultFirst, life_.get_token());
      if (secured) return {};
      misses = secured.error().kind == ErrorKind::kNotFound ? misses + 1 : 0;
      // The result has been chosen, so even a full disk can only delay it.
      if (++failures < TriesFor(recorded.status) && misses < kTriesAtLostFile) {
        return Fail(ErrorKind::kUnavailable, "{}", secured.error().message);
      }
      // Waiting any longer would only keep its other parts from being repaired or freed.
      spdlog::warn("run {}: {}", ToString(run_), secured.error().message);
      if (IsUnconfirmed(entry) && IsAnswer(entry.status)) GiveUp(entry);
      entry.MarkSettled(WallClock());
      entry.has_lost_part = IsAnswer(entry.status);  // Until repair finds the file after all.
      entry.ForgetProofs();
      return {};
    });
  }));
  if (failures > 0) catalog_.AskForRepair();
  if (recorded.log) catalog_.peers.Tell(NodesOf(recorded.log->replicas), ReviewRun{run_});
  spdlog::info("run {}: {}", ToString(run_), ToString(known().entry.status));
  return {};
}

Result<> Lead::Write(RunStage stage, const std::function<Result<>(RunEntry&)>& change) {
  // A lead that cannot hear that it has been replaced must not go on giving the holders copies.
  if (write_failed_) Learn(TRY(catalog_.table.Read(run_)));
  bool was_sent = false;
  const Result<StoredEntry> written = catalog_.table.Update(known(), [&](RunEntry& entry) -> Result<bool> {
    if (entry.stage != stage) return false;
    if (catalog_.census.IsInDoubt(entry)) return Fail(ErrorKind::kCancelled, "etcd has gone back");
    {
      const std::lock_guard lock(mutex_);
      // Before the claim, any epoch will do: the claim raises it.
      if (entry.lead.node != catalog_.peers.self() || (start_ != Deadline::max() && entry.epoch != epoch_)) {
        return Fail(ErrorKind::kCancelled, "{} has taken over", ToString(entry.lead.node));
      }
    }
    TRY(change(entry));
    const std::lock_guard lock(mutex_);
    epoch_ = entry.epoch;
    return was_sent = true;
  });
  write_failed_ = !written;
  lost_writes_ = was_sent && !written && written.error().kind == ErrorKind::kUnavailable ? lost_writes_ + 1 : 0;
  if (lost_writes_ > 0) AskForReliefIfDue();
  Learn(TRY(written));
  return {};
}

Result<> Lead::WriteOpen(const std::function<void(RunEntry&)>& change) {
  TRY(Write(RunStage::kOpen, [&](RunEntry& entry) -> Result<> {
    change(entry);
    return {};
  }));
  // Write does nothing, and succeeds, if another lead has already ended the run.
  if (known().entry.stage != RunStage::kOpen) return Fail(ErrorKind::kCancelled, "the run has ended");
  return {};
}

Verifier Lead::verifier() {
  const auto write = [this](const std::function<void(RunEntry&)>& change) -> Result<StoredEntry> {
    TRY(WriteOpen(change));
    return known();
  };
  return {catalog_, {write, std::bind_front(&Lead::SayWait, this)}, work_.get_token()};
}

// Its lease and its reads may pass where a larger write does not, and then nobody else would move the run. Before the
// claim there is no work to lose.
void Lead::AskForReliefIfDue() {
  std::unique_lock lock(mutex_);
  if (start_ != Deadline::max() && lost_writes_ < kLostWritesBeforeRelief) return;
  const DoubtLead doubt{run_, known_.entry.epoch, catalog_.peers.self(), /*cannot_write=*/true};
  lock.unlock();
  const auto any = PlacementKey(After(0s).time_since_epoch().count());
  const std::optional<Member> other = PickOne(*catalog_.peers.view(), any, doubt.lead);
  if (other && other->node != doubt.lead) catalog_.peers.Tell({&other->node, 1}, doubt);
}

void Lead::Learn(const StoredEntry& news) {
  std::unique_lock lock(mutex_);
  if (news.entry.version < known_.entry.version && !known_.IsDamaged()) return;
  known_ = news;
  const RunEntry& entry = news.entry;
  const bool finished = entry.stage >= RunStage::kSettled;
  if (!finished && (entry.lead.node != catalog_.peers.self() || entry.epoch > epoch_)) superseded_ = true;
  lock.unlock();
  // Its own thread would see to this, but may be stuck on the disk, and the clients must look for the next lead.
  if (superseded_) Close();
  if (finished || superseded_) {
    // Likewise: a worker keeps the run for as long as this lead answers it. Resigning comes first, since quitting
    // would stop the root's children too.
    if (const auto running = computation(); running && superseded_) (*running)->run().Resign();
    Quit();
    if (const auto running = computation(); running && !superseded_) (*running)->run().End();
    return;
  }
  if (entry.cancelled) AbortSoon({ErrorKind::kAbort, entry.reason.empty() ? "cancelled" : entry.reason});
}

void Lead::Abort(Error why) {
  {
    const std::lock_guard lock(mutex_);
    if (!abort_reason_) abort_reason_ = std::move(why);
  }
  work_.request_stop();
}

void Lead::AbortSoon(Error why) {
  std::unique_lock lock(mutex_);
  if (std::exchange(is_aborting_, true)) return;
  if (!computation_ || work_.stop_requested()) {
    lock.unlock();
    return Abort(std::move(why));
  }
  if (!abort_reason_) abort_reason_ = std::move(why);
  aborter_ = StartThread([this, running = computation_](const std::stop_token& /*stop*/) {
    running->PrepareForAbort(work_.get_token());
    work_.request_stop();
  });
}

void Lead::SayWait(std::optional<std::string> what) {
  const std::lock_guard lock(mutex_);
  if (what && what != waiting_for_) spdlog::warn("run {} waits for {}", ToString(run_), *what);
  waiting_for_ = std::move(what);
}

void Lead::Tick(Deadline now) {
  // Without etcd, a client that has lost its connection cannot find the run's lead again.
  const bool is_out_of_touch = catalog_.peers.health().is_out_of_touch();
  Progress progress;
  if (const auto running = computation()) {
    (*running)->Tick(now);
    ReleaseText(**running);
    if (ShouldLeave(*catalog_.peers.view(), catalog_.peers.self())) (*running)->run().MoveIfCheap();
    progress = (*running)->run().progress();
    if (const Result<> going = (*running)->CheckFailures(); !going && !HasEveryTestEnded((*running)->entry())) {
      AbortSoon(going.error());
    }
  }
  std::unique_lock lock(mutex_);
  if (catalog_.census.IsInDoubt(known_.entry)) {
    lock.unlock();
    return Quit();
  }
  if (now - std::exchange(last_tick_, now) > kOwnPause || is_out_of_touch) audience_.ExcuseSilence(now);
  Result<> going = audience_.Tick(progress, now);
  if (HasTimedOutLocked(now)) going = std::unexpected(TimeoutOf(known_.entry));
  lock.unlock();
  if (!going) AbortSoon(going.error());
}

void Lead::ReleaseText(Computation& computation) {
  std::unique_lock lock(mutex_);
  std::optional<HeldText> held = std::exchange(held_text_, std::nullopt);
  const std::optional<TextPosition> end = audience_.TextToRelease();
  lock.unlock();
  if (!held && end) held = {*end, computation.published_count()};
  if (!held) return;
  const bool may_show = computation.MayShow(held->count);
  lock.lock();
  if (may_show) return audience_.Release(held->end);
  held_text_ = held;
}

void Lead::Watch(WatchRun request, Respond<WatchRun> respond) {
  const std::lock_guard lock(mutex_);
  audience_.Watch(std::move(request), std::move(respond), After(0s));
}

void Lead::Sample(SampleWorld request, Respond<SampleWorld> respond) {
  const std::lock_guard lock(mutex_);
  audience_.Sample(std::move(request.request), std::move(respond), After(0s));
}

Result<std::shared_ptr<Computation>> Lead::computation() const {
  const std::lock_guard lock(mutex_);
  if (!computation_) return Fail(ErrorKind::kUnavailable, "the run is not being computed yet");
  return computation_;
}

bool Lead::HasNothingToShow() const {
  const std::lock_guard lock(mutex_);
  const RunEntry& entry = known_.entry;
  return !computation_ && entry.stage == RunStage::kOpen && entry.epoch <= Epoch{1} && !entry.progress;
}

Result<RunRecord> Lead::Show() const {
  if (const std::optional<std::string> what = waiting_for()) {
    return RunRecord{.status = RunStatus::kRunning, .reason = "it waits for " + *what};
  }
  if (HasNothingToShow()) return RunRecord{.status = RunStatus::kRunning};
  return TRY(computation())->Show();
}

Result<std::optional<TestLogs>> Lead::ShowTestLogs(std::uint32_t number) const {
  if (HasNothingToShow()) return std::nullopt;
  return TRY(computation())->ShowTestLogs(number, work_.get_token());
}

Result<Activity> Lead::Observe() const {
  const std::optional<std::string> what = waiting_for();
  if (what && !computation()) return Activity{.waiting_for = *what};
  Activity activity = TRY(computation())->ShowActivity();
  if (what) activity.waiting_for = *what;
  return activity;
}

std::optional<std::string> Lead::waiting_for() const {
  const std::lock_guard lock(mutex_);
  return waiting_for_;
}

StoredEntry Lead::known() const {
  const std::lock_guard lock(mutex_);
  return known_;
}

}  // namespace tine
