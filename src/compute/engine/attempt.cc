#include "compute/engine/attempt.h"

#include <spdlog/spdlog.h>

#include "base/error_code.h"
#include "base/memory/stake.h"
#include "base/threads.h"
#include "base/wakeup.h"
#include "compute/engine/answer.h"
#include "compute/engine/driver.h"
#include "compute/engine/save_task.h"
#include "compute/engine/saved_answers.h"
#include "compute/engine/site_folds.h"
#include "execute/task/shared_images.h"
#include "execute/task/shared_test_list.h"
#include "runs/run/run_id.h"

namespace tine::engine {
namespace {

using schedule::Scheduler;

constexpr std::uint64_t kMostBytesUnpackedAtOnce = 4 << 20;
constexpr std::uint64_t kShareOfMemoryForLookingAhead = 4;  // A run that holds a quarter joins one by one.
constexpr std::size_t kMostStepsPublishedInLine = 4096;
constexpr std::size_t kMostTextBytesPublishedAtOnce = 256 << 10;
constexpr int kMostSharingThread = 16;  // Each takes more of its stack.
constexpr std::size_t kMostRefsRetiredAtOnce = 2048;
constexpr std::uint64_t kShareOfMemoryNeverAborted = 8;  // See MemoryBudget::StopLargest.
constexpr std::uint64_t kShareOfMemoryForLog = 16;       // Of the lead's. Saving the log takes a few times its size.
constexpr std::uint64_t kMadePerLittleRead = 8;
constexpr std::uint32_t kTurnsBetweenLooksAtDisk = 16;
constexpr std::chrono::milliseconds kPauseWhileShort{10};
constexpr std::chrono::milliseconds kPauseWhileParked{50};
constexpr std::chrono::seconds kLongestWaitWithUnsavedValues{1};
constexpr std::chrono::seconds kLongestFailover{60};
constexpr std::chrono::milliseconds kPauseWithoutRoom{200};
const Error kShortOfMemory{ErrorKind::kUnavailable, "the node is short of memory"};
const Error kGaveWay{ErrorKind::kUnavailable, "its node was short of memory before any join was waiting for it",
                     ErrorCode::kGaveWay};

std::unexpected<Error> Stopped() { return Fail(ErrorKind::kCancelled, "the attempt has been stopped"); }

}  // namespace

Attempt::Attempt(Driver& driver, std::shared_ptr<Site> site, schedule::StartAttempt start)
    : driver_(driver), site_(std::move(site)), start_(std::move(start)) {}

Attempt::Outcome Attempt::Run(PooledRunner& pooled) {
  const Account::Scope scope(&site_->cache->account());
  const TurnWatch::Scope watched(turn_watch_);
  Outcome outcome;
  stopwatch_.emplace();
  is_under_way_ = true;
  const bool is_test = start_.ticket->job.tests && !id().task.is_root() && !start_.remake;
  if (is_test && is_at_test()) window_ = site_->tests.Open(id().task.number(), site_->ended.get_token());
  Result<schedule::Answer> answer = is_test ? RunTest(pooled, outcome.cost) : RunAndPack(pooled, outcome.cost);
  is_under_way_ = false;
  if (window_) CloseWindow(answer.has_value());
  if (const Error* why = why_it_gave_way_; why != nullptr && !answer) {
    answer = std::unexpected(why == &kShortOfMemory ? site_->cache->account().Shortage() : *why);
  }
  if (!answer && id().task.is_root()) NameGivenUpTests(answer.error().message);
  driver_.Start(std::move(held_));
  FinishPublishing();
  outcome.cost.made = std::move(made_);
  // Most were superseded long ago, and the root will not say so again.
  if (start_.remake) site_->cache->RetireIfFull(remade_);
  // A node that is alone shares its output with the job.
  if (!answer && !stop_.stop_requested() && !driver_.alone()) {
    spdlog::info("run {}: an attempt at task {} ended: {}", ToString(id().run), id().task.ToString(),
                 answer.error().message);
  }
  outcome.ending = answer ? schedule::Ending(*std::move(answer)) : std::move(answer).error();
  LeaveLastCommits();
  log_.reset();
  offer_.reset();
  StopTiming(outcome);
  return outcome;
}

void Attempt::GiveWay(bool uses_up_attempt) {
  why_it_gave_way_ = uses_up_attempt ? &kShortOfMemory : &kGaveWay;
  Stop();
}

void Attempt::StopTiming(Outcome& outcome) {
  const PhaseTimes read = stopwatch_->Read();
  used_.node = stopwatch_->TakeProcessorTime(used_.total());
  stopwatch_.reset();
  outcome.cost.wall = read.own() + read[Phase::kJoin] - parked_for_;  // Or its node would look slow.
  const std::uint64_t bytes = read_bytes_ + outcome.cost.made.size_bytes;
  outcome.cost.data = {static_cast<std::uint32_t>(std::min<std::uint64_t>(bytes, UINT32_MAX)), read[Phase::kData],
                       2 * read_of_parent_bytes_ > read_bytes_ ? id().task.Parent() : TaskId()};
  outcome.cost.data.reads_little = read_bytes_ * kMadePerLittleRead < outcome.cost.made.size_bytes;
  outcome.cost.cpu = used_.total();
  outcome.cost.sandbox_cpu = used_.program + used_.kernel;
  outcome.cost.faults = used_.faults;
  outcome.cost.fresh_bytes = site_->cache->fresh_bytes();
  outcome.cost.phases = Apportion(read, read, used_);
  if (auto* answer = std::get_if<schedule::Answer>(&outcome.ending)) {
    answer->path = std::make_shared<const CriticalPath>(std::move(path_).Finish(read, used_));
  }
}

void Attempt::FollowPath(const TaskId& child, const schedule::Answer& answer) {
  if (answer.path && !answer.needs_heap) path_.OnJoin(child, *answer.path, stopwatch_->Read());
}

Result<std::shared_ptr<void>> Attempt::AwaitAdmission() {
  bool has_waited = false;
  auto admission = driver_.runners().AdmitRoot(*site_, *start_.ticket, reader_, [&](const Error& why) -> Result<> {
    if (!std::exchange(has_waited, true)) spdlog::info("run {} waits: {}", ToString(id().run), why.message);
    BeginAwaitingClient();  // Like that, it takes no slot, and may last for hours without being a stall.
    return Sleep(kPauseWithoutRoom, stop_.get_token()) ? Result<>() : Stopped();
  });
  if (has_waited) SetFetching(false);
  return admission;
}

Result<TaskResult> Attempt::RunFrom(const Resumption* from, PooledRunner& pooled, schedule::Cost& cost) {
  if (stop_.stop_requested()) return Stopped();
  const std::shared_ptr<void> admission = id().task.is_root() && !start_.remake ? TRY(AwaitAdmission()) : nullptr;
  if (!pooled.runner || pooled.site != site_) {
    pooled = TRY(driver_.runners().Take(site_, *start_.ticket, start_.spec, reader_));
  }
  Result<TaskResult> result = pooled.runner->Run(start_.spec, *this, stop_.get_token(), from);
  used_ = pooled.runner->TakeProcessorTime();
  cost.faulted_bytes = pooled.runner->faulted_bytes();
  if (!result) pooled.runner.reset();
  return result;
}

Result<TaskResult> Attempt::RunTask(PooledRunner& pooled, schedule::Cost& cost) {
  for (const NodeId node : start_.checkpoint_on) {
    if (!has_checkpoints()) break;
    const Result<Resumption> from = checkpoints_.Fetch(node, stop_.get_token());
    Result<TaskResult> result = from ? RunFrom(&*from, pooled, cost) : std::unexpected(from.error());
    if (result || stop_.stop_requested() || (from && result.error().code != ErrorCode::kBadCheckpoint)) return result;
    checkpoints_.Reject(node, result.error());
    log_.reset();
    made_ = {};
  }
  return RunFrom(nullptr, pooled, cost);
}

bool Attempt::has_checkpoints() const { return start_.ticket->has_checkpoints() && driver_.checkpoints().is_enabled(); }

CheckpointKeeper* Attempt::checkpoint_keeper() {
  CheckpointKeeper* for_loss = has_checkpoints() ? &checkpoints_ : nullptr;
  const std::filesystem::path* folder = driver_.services().FolderForKeptCheckpoints(*start_.ticket);
  return folder == nullptr || start_.remake ? for_loss : &kept_.emplace(*folder, for_loss).keeper();
}

Result<schedule::Answer> Attempt::RunAndPack(PooledRunner& pooled, schedule::Cost& cost) {
  const Result<TaskResult> result = RunTask(pooled, cost);
  checkpoints_.Close();
  if (!result) return std::unexpected(text_read_ ? result.error() : text_read_.error());
  ReleaseEvents();
  pooled.last_fork = start_.spec.fork;
  schedule::Answer answer = TRY(PackResult(*result, id().task, *this));
  const schedule::Duration took = std::max(used_.total(), result->test ? result->test->cpu_time : schedule::Duration());
  if (took >= schedule::Effort::kLeastTime) answer.effort = {took, pooled.runner->MeasurePeakBytes()};
  answer.has_failed = result->outcome != tine::Outcome::kOk;
  if (!start_.remake || !IsQuickAnswer(*result)) {
    SaveIfWorthIt(driver_, site_, start_.spec, *result, answer, stopwatch_->Read().own());
  }
  if (kept_) kept_->SaveIfWorthIt(driver_, site_, id().task, *result);
  kept_.reset();
  return answer;
}

// Nothing of a listed test is merged, so one that outgrows the node can be stopped by itself.
Result<schedule::Answer> Attempt::RunTest(PooledRunner& pooled, schedule::Cost& cost) {
  Stake stake(site_->cache->account(), [this] { Stop(); });
  const std::uint32_t number = TaskId::FirstTryOf(id().task.AncestorAt(1).number());
  const SpillRelief::Member member(site_->spill_relief, number, [this] { Stop(); });
  in_test_ = &member;
  Result<schedule::Answer> answer = RunAndPack(pooled, cost);
  in_test_ = nullptr;
  Result<> going = member.Check();
  if (!going && window_) member.Spare(site_->tests.FindLeft(number));
  if (going && !answer) going = stake.Check();
  if (answer && going) return answer;
  if (!going) pooled.runner.reset();
  Error why = going ? answer.error() : going.error();
  const bool is_named = id().task.depth() == 1 && (!going || why.code == ErrorCode::kTaskTooLarge);
  if (!is_named || pooled.site != site_) return std::unexpected(why);
  const auto list = site_->context->test_list->Read(start_.ticket->job, reader_);
  if (list && number < (*list)->tests.size()) {
    why.message = fmt::format("test {} was given up: {}", (*list)->tests[number].name, why.message);
  }
  return std::unexpected(why);
}

Result<Hash> Attempt::Put(ByteView bytes) {
  const Hash hash = TRY(site_->cache->Put(bytes));
  OnMade(hash, bytes.size());
  return hash;
}

void Attempt::OnMade(const Hash& hash, std::size_t size_bytes) {
  made_.Add(hash, size_bytes);
  if (in_test_ != nullptr) in_test_->OnMade(hash);
  if (start_.remake) remade_.push_back(hash);
  if (!driver_.alone()) fresh_.Add(hash, size_bytes);
}

void Attempt::OnRead(const Ref& ref, std::size_t size_bytes) {
  if (!start_.remake) site_->cache->KeepEvenIfFull(ref.hash);  // If it was remade, it is what the remakes were for.
  if (driver_.alone() || !start_.spec.fork || id().task.Contains(ref.origin)) return;
  if (!site_->recent_reads.Add(ref.hash, start_.spec.fork->first_child)) return;
  read_bytes_ += size_bytes;
  if (ref.origin == start_.spec.fork->parent) read_of_parent_bytes_ += size_bytes;
}

std::uint32_t Attempt::SiblingsHere() const {
  if (driver_.node_count() == 1) return 0;
  return start_.spec.fork ? start_.spec.fork->count / driver_.node_count() + 1 : 1;
}

Result<> Attempt::Reader::Ask(const Ref& ref) {
  const schedule::AttemptId& id = attempt_.id();
  // Every attempt makes its own blobs before it reads them. Waiting for one would be waiting for itself.
  if (ref.origin == id.task && !attempt_.site_->cache->Contains(ref.hash)) {
    attempt_.driver_.Tell([&](Scheduler& scheduler) { scheduler.OnOwnBlobLost(id); });
    return std::unexpected(schedule::OwnBlobLost());
  }
  attempt_.driver_.Tell([&](Scheduler& scheduler) { scheduler.Fetch(id.run, ref, id.task); });
  return {};
}

Result<> Attempt::Reader::OnSlow(schedule::Duration /*waited*/) {
  attempt_.SetFetching(true);
  return {};
}

void Attempt::SetFetching(bool fetching) {
  fetching ? CoreSeat::Leave() : CoreSeat::Take();
  driver_.Tell([&](Scheduler& scheduler) { scheduler.SetFetching(id(), fetching); });
}

void Attempt::BeginAwaitingClient() {
  CoreSeat::Leave();
  driver_.Tell([&](Scheduler& scheduler) { scheduler.BeginAwaitingClient(id()); });
}

std::vector<Edit> Attempt::Fold(std::span<const Reducer> reducers, std::vector<Ref>& bundles) {
  SiteFolds peers(driver_, *site_, stop_.get_token());
  SetFetching(true);
  std::vector<Edit> totals = FoldAtHolders(reducers, bundles, peers);
  SetFetching(false);
  return totals;
}

std::vector<SectionIndex> Attempt::Compare(std::span<const PatchComparison> comparisons) {
  if (comparisons.empty() || driver_.alone()) return {};
  SiteFolds peers(driver_, *site_, stop_.get_token());
  SetFetching(true);
  std::vector<SectionIndex> apart = CompareAtHolders(comparisons, peers);
  SetFetching(false);
  return apart;
}

schedule::Forecast Attempt::Foresee(const ForkSpec& fork) {
  const std::vector<ChildHint> hints = std::exchange(hints_, {});
  const auto leadership = id().task.is_root() ? driver_.FindLeadership(id().run, start_.ticket->epoch) : nullptr;
  if (!leadership) return JobHistory().Foresee(fork, hints);
  return leadership->history().Foresee([&] { return driver_.histories().Load(*start_.ticket); }, fork, hints);
}

Result<> Attempt::Fork(std::shared_ptr<const ForkSpec> fork) {
  checkpoints_.Close();
  driver_.Start(std::move(held_));
  path_.OnFork(fork->first_child, fork->count, stopwatch_->Read());
  const bool hold = quick_joins_.OnFork(fork->count, std::chrono::steady_clock::now());
  const CompanionChooser::Choice choice = fresh_.Take(fork->count);
  if (!driver_.alone()) site_->companions.OnFork(fork->snapshot.hash, choice.hashes);
  const schedule::FreshBlobs fresh{choice.made_bytes, choice.size_bytes};
  schedule::Forecast forecast = Foresee(*fork);
  driver_.Tell([&](Scheduler& scheduler) { scheduler.Fork(id(), fork, fresh, std::move(forecast)); },
               hold ? &held_ : nullptr);
  if (held_) driver_.TakeBackIfSlow(held_);
  ReleaseEvents();
  quick_joins_.OnForkServed(std::chrono::steady_clock::now());
  return {};
}

void Attempt::RunIfAwaited(std::shared_ptr<Lane> lane, const std::optional<TaskId>& child) {
  if (!lane) return;
  static thread_local int sharing = 0;
  if (child && sharing < kMostSharingThread && lane->IsJust(id().run, *child)) {
    ++sharing;
    driver_.RunHere(*lane);
    --sharing;
  } else {
    CoreSeat::Leave();
    driver_.Start(std::move(lane));
  }
}

std::optional<Siblings> Attempt::LookAhead(const Join& join) {
  if (join.ahead.end == 0) return std::nullopt;
  const schedule::Preview preview = driver_.Tell([&](Scheduler& scheduler) { return scheduler.LookAhead(id(), join); });
  if (preview.answers.empty()) return std::nullopt;
  Siblings shown{preview.first};
  const Account& account = site_->cache->account();
  if (account.budget().pressure() != MemoryBudget::Pressure::kNone ||
      std::cmp_greater(account.bytes(), account.budget().limit_bytes() / kShareOfMemoryForLookingAhead)) {
    return shown;
  }
  std::uint64_t bytes = 0;
  for (const schedule::Answer& answer : preview.answers) {
    std::optional<TaskResult> result = UnpackIfInline(answer);
    if (!result) break;
    FollowPath(id().task.Child(join.first_child + shown.first + shown.results.size()), answer);
    shown.results.push_back(std::make_shared<const TaskResult>(*std::move(result)));
    if ((bytes += answer.size_bytes()) >= kMostBytesUnpackedAtOnce) break;
  }
  is_behind_ = preview.answers.size() >= Join::kFewestAhead;
  return shown;
}

Result<Siblings> Attempt::Await(const Join& join) {
  quick_joins_.OnJoin(std::chrono::steady_clock::now());
  const auto only_child =
      join.end == join.index + 1 ? std::optional(id().task.Child(join.first_child + join.index)) : std::nullopt;
  std::vector<schedule::Ending>& taken = taken_[join.first_child];
  for (bool look = std::exchange(is_behind_, false); taken.empty(); look = true) {
    if (auto shown = look ? LookAhead(join) : std::nullopt) return *std::move(shown);
    std::shared_ptr<Lane> started;
    taken = driver_.Tell([&](Scheduler& scheduler) { return scheduler.Await(id(), join); }, &started);
    std::ranges::reverse(taken);
    if (held_) driver_.Start(std::exchange(started, std::move(held_)));
    RunIfAwaited(std::move(started), has_uncommitted() ? std::nullopt : only_child);
    if (!taken.empty()) break;
    const PhaseScope phase(Phase::kJoin);
    if (!has_uncommitted() || !sleeper_.Sleep(stop_.get_token(), kLongestWaitWithUnsavedValues)) {
      std::ignore = Commit();  // The child may hang, and this task then be debugged. See EarlyCommits.
      if (!SleepAtJoin()) return Stopped();
    }
    CoreSeat::Take();
  }
  Siblings next{join.index};
  const std::uint64_t most_bytes = BufferBytes(kMostBytesUnpackedAtOnce);
  for (std::uint64_t bytes = 0; !taken.empty() && bytes < most_bytes; taken.pop_back()) {
    const TaskId child = id().task.Child(join.first_child + join.index + next.results.size());
    next.results.push_back(std::make_shared<const TaskResult>(TRY(UnpackResult(taken.back(), child, reader_))));
    bytes += sizeof(TaskResult) + UnpackedBytes(taken.back());
    FollowPath(child, std::get<schedule::Answer>(taken.back()));
  }
  if (next.results.back()->outcome != tine::Outcome::kNeedsHeap) {
    path_.OnJoinedUpTo(join.first_child, join.index + next.results.size());
  }
  if (taken.empty()) taken_.erase(join.first_child);
  return next;
}

void Attempt::Skip(const Join& join) {
  path_.OnJoinedUpTo(join.first_child, join.end);
  driver_.Tell([&](Scheduler& scheduler) { scheduler.Skip(id(), join); });
}

Result<> Attempt::Grant(std::uint32_t first_child, std::uint32_t index, Range grant) {
  driver_.Tell([&](Scheduler& scheduler) { scheduler.Grant(id(), first_child, index, grant); });
  return {};
}

void Attempt::Abandon(std::uint32_t first_child) {
  path_.OnAbandon(first_child);
  driver_.Tell([&](Scheduler& scheduler) { scheduler.Abandon(id(), first_child); });
}

bool Attempt::HasBacklog() {
  return driver_.Tell([&](Scheduler& scheduler) { return scheduler.HasBacklog(id().run); });
}

bool Attempt::IsRunShort() {
  const Account& account = site_->cache->account();
  const MemoryBudget& budget = account.budget();
  const bool is_crowded = budget.pressure() != MemoryBudget::Pressure::kNone || budget.MayFragment();
  const std::uint64_t share = is_crowded ? kShareOfMemoryNeverAborted : kShareOfMemoryForLookingAhead;
  const std::int64_t bytes = account.bytes() - site_->context->images->commands_bytes();
  if (std::cmp_greater(bytes, budget.limit_bytes() / share)) return true;
  if (site_->logged_bytes > budget.limit_bytes() / kShareOfMemoryForLog / driver_.node_count()) return true;
  return turns_++ % kTurnsBetweenLooksAtDisk == 0 && site_->cache->IsCramped();
}

Result<> Attempt::CheckNotStopped() const {
  return stop_.stop_requested() && !(window_ && window_->outlasts_stop()) ? Stopped() : Result<>();
}

// Nobody can know that a child will never be joined. So every task that no join is waiting for yet is held back.
Result<> Attempt::AwaitTurn() {
  // Killing the sandbox does not end a call that the node is serving, and one call can take hours.
  if (stop_.stop_requested()) return CheckNotStopped();
  const bool has_run = std::exchange(has_had_turn_, true);
  if (is_awaited_ || !IsRunShort()) return {};
  const auto ask = [&] {
    return is_awaited_ = driver_.Tell([&](Scheduler& scheduler) { return scheduler.IsAwaited(id()); });
  };
  if (ask()) return {};
  driver_.Start(std::move(held_));
  const PhaseScope phase(Phase::kJoin);
  SetFetching(true);
  // Rather than have a run stopped, it gives back what it has taken. The next attempt waits here before it takes any.
  if (has_run) offer_.emplace(site_->cache->account().budget());
  while (Sleep(kPauseWhileShort, stop_.get_token()) && !ask() && (IsRunShort() || site_->cache->IsCramped())) {
    if (!offer_ || !offer_->is_wanted()) continue;
    SetFetching(false);
    return std::unexpected(kGaveWay);
  }
  SetFetching(false);
  if (stop_.stop_requested()) return CheckNotStopped();
  offer_.reset();
  return {};
}

void Attempt::SetParked(bool is_parked) {
  is_parked ? unparked_.Clear() : unparked_.Post(true);
  is_parked_ = is_parked;
}

Result<> Attempt::AwaitSlot(const std::function<Result<>()>& meanwhile) {
  driver_.Start(std::move(held_));
  CoreSeat::Leave();
  const auto since = std::chrono::steady_clock::now();
  checkpoints_.set_parked_since(since);
  while (!unparked_.WaitFor(stop_.get_token(), kPauseWhileParked)) {
    if (stop_.stop_requested()) return Stopped();
    TRY(meanwhile());
  }
  checkpoints_.set_parked_since(std::nullopt);
  parked_for_ += std::chrono::steady_clock::now() - since;
  CoreSeat::Take();
  return {};
}

void Attempt::Publish(Transcript addition) {
  auto leadership = driver_.FindLeadership(id().run, start_.ticket->epoch);
  if (!leadership || !text_read_) return;
  FinishPublishing();
  text_read_ = PublishText(*leadership, std::exchange(addition.text, {}));
  if (!text_read_) return Stop();
  const bool is_bulky = addition.steps.size() > kMostStepsPublishedInLine;
  auto publish = [this, leadership = std::move(leadership), addition = std::move(addition),
                  events = std::exchange(events_, {})]() mutable {
    const Account::Scope scope(&site_->cache->account());
    leadership->Publish(std::exchange(addition, {}), published_);
    leadership->Witness(std::move(events), published_);
  };
  if (!is_bulky) return publish();
  publishing_ = StartAsync(std::move(publish));
}

void Attempt::Preview(std::vector<TextPiece> text) {
  const auto leadership = driver_.FindLeadership(id().run, start_.ticket->epoch);
  if (!leadership || !text_read_) return;
  FinishPublishing();
  leadership->Preview(std::move(text), published_);
}

Result<> Attempt::PublishText(Leadership& leadership, std::vector<TextPiece> text) {
  const std::span<TextPiece> fresh = std::span(text).subspan(leadership.SkipPublishedText(text.size(), published_));
  std::vector<Ref> refs;
  for (const TextPiece& piece : fresh) {
    if (const Ref* ref = piece.text.ref()) refs.push_back(*ref);
  }
  reader_.Prefetch(refs);
  Transcript batch;
  std::size_t size_bytes = 0;
  const auto publish = [&] {
    size_bytes = 0;
    if (!batch.text.empty()) leadership.Publish(std::exchange(batch, {}), published_);
  };
  for (TextPiece& piece : fresh) {
    if (const Ref* ref = piece.text.ref()) {
      if (stop_.stop_requested()) return Stopped();
      if (size_bytes >= kMostTextBytesPublishedAtOnce || !site_->cache->Contains(ref->hash)) publish();
      const Blob blob = TRY(reader_.Get(*ref));
      size_bytes += blob.bytes().size();
      piece.text.value = ToBytes(blob.bytes());
    }
    batch.text.push_back(std::move(piece));
  }
  publish();
  return {};
}

void Attempt::FinishPublishing() {
  if (publishing_.valid()) publishing_.get();
}

void Attempt::Retire(std::vector<Ref> refs, bool are_lineage) {
  std::vector<NodeId> nodes = driver_.Tell([&](Scheduler& scheduler) {
    // One that has been stopped must not speak for its successor, which is further behind.
    return scheduler.IsUnderWay(id()) ? scheduler.BeginRetiring(id().run) : std::vector<NodeId>();
  });
  if (nodes.empty()) return;
  nodes.erase(nodes.begin());  // The lead, which is this node.
  for (std::span<const Ref> rest = refs; !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), kMostRefsRetiredAtOnce));
    driver_.transfers().Retire(*site_, {start_.ticket->epoch, {some.begin(), some.end()}, are_lineage, nodes});
    rest = rest.subspan(some.size());
  }
}

void Attempt::RetireOwn(std::span<const Hash> hashes) {
  if (start_.remake) return;  // It may be just these that are wanted.
  driver_.alone() ? site_->cache->Retire(hashes) : site_->cache->RetireInTime(hashes);
}

Result<> Attempt::Witness(TaskEvent event) {
  if (id().task.is_root()) events_.push_back(std::move(event));
  return {};
}

void Attempt::ReleaseEvents() {
  if (!events_.empty()) Publish({});
}

Result<std::chrono::nanoseconds> Attempt::Now() {
  CountLogged(0);
  return TRY(OpenLog())->Now();
}

Result<ClockReading> Attempt::LeaseClock(const EndLease& end_lease) {
  constexpr std::uint64_t kUsualBytes = 7;
  site_->logged_bytes += kUsualBytes;
  return TRY(OpenLog())->LeaseClock(end_lease);
}

Result<std::optional<Bytes>> Attempt::ReadLive(const std::string& name, std::uint64_t offset, std::uint64_t size) {
  const PhaseScope phase(Phase::kData);
  TaskLog* log = TRY(OpenLog());
  if (has_uncommitted() && (driver_.alone() || WantsCommit())) TRY(Commit());  // As in ReadStdin.
  BeginAwaitingClient();
  auto bytes = log->ReadLive(name, offset, size);
  SetFetching(false);
  if (bytes) CountLogged(name.size() + (*bytes ? (*bytes)->size() : 0));
  return bytes;
}

Result<> Attempt::UseTool(ToolUse& use) {
  TRY(TRY(OpenLog())->UseTool(use));
  site_->logged_bytes += use.logged_bytes;
  return {};
}

Result<std::optional<std::string>> Attempt::FindTool(const std::string& name) {
  RunServices& services = driver_.services();
  // A refusal is logged, and may fail the task, so it must not rest on a list that is out of date.
  if (!services.listed_tools().Find(name)) TRY(services.ConfirmListedTools(id().run, stop_.get_token()));
  return services.listed_tools().Find(name);
}

Result<Bytes> Attempt::ReadStdin(std::uint64_t size) {
  const PhaseScope phase(Phase::kData);
  TaskLog* log = TRY(OpenLog());
  // No timer runs while it waits, and the run may be aborted meanwhile. In a cluster a commit takes three disks, so the
  // log makes one only once the client is slow to answer. An abort then waits for that.
  if (has_uncommitted() && (driver_.alone() || WantsCommit())) TRY(Commit());
  BeginAwaitingClient();
  auto bytes = log->ReadStdin(size);
  SetFetching(false);
  return bytes;
}

Result<std::uint64_t> Attempt::PollStdin(std::chrono::nanoseconds patience) {
  TaskLog* log = TRY(OpenLog());
  if (patience.count() <= 0) return log->PollStdin(patience);
  const PhaseScope phase(Phase::kData);
  if (has_uncommitted() && WantsCommit()) TRY(Commit());  // Otherwise the log does, if the wait is long.
  BeginAwaitingClient();
  auto answer = log->PollStdin(patience);
  SetFetching(false);
  return answer;
}

Result<std::uint64_t> Attempt::PollTimer(const std::function<std::uint64_t()>& decide) {
  return TRY(OpenLog())->PollTimer(decide);
}

Result<std::optional<TimeoutMark>> Attempt::NextTimeout(const DecideTimeout& decide) {
  return TRY(OpenLog())->NextTimeout(decide);
}

Result<> Attempt::Commit() {
  if (!log_) return {};
  const PhaseScope phase(Phase::kData);
  const Result<> committed = log_->Commit();
  LeaveLastCommits();
  return committed;
}

bool Attempt::WantsCommit() {
  is_in_last_commits_ = true;
  return site_->last_commits.NoteUncommitted(this);
}

void Attempt::LeaveLastCommits() {
  if (std::exchange(is_in_last_commits_, false)) site_->last_commits.Forget(this);
}

Result<TaskLog*> Attempt::OpenLog() {
  if (log_) return log_.get();
  // The lead may have changed since the attempt started.
  log_ticket_ = driver_.Tell([&](Scheduler& scheduler) { return scheduler.ticket(id().run); });
  if (!log_ticket_) return Stopped();
  log_ = TRY(driver_.services().OpenLog(*log_ticket_, id().task, std::bind_front(&Attempt::FindLead, this),
                                        stop_.get_token()));
  return log_.get();
}

// This node may be the one that is cut off from the lead. The lead then lends the root's children again by itself, but
// another owner cannot know. So a deeper task waits only for as long as it would take to repeat.
std::optional<NodeId> Attempt::FindLead(schedule::Duration failing_for) {
  const schedule::Duration worked = std::chrono::steady_clock::now() - created_ - failing_for;
  if (failing_for > worked && (id().task.depth() > 1 || failing_for > kLongestFailover)) return std::nullopt;
  const auto ticket = driver_.Tell([&](Scheduler& scheduler) { return scheduler.ticket(id().run); });
  return ticket ? std::optional(ticket->lead) : std::nullopt;
}

}  // namespace tine::engine
