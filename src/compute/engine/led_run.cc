#include "compute/engine/led_run.h"

#include "base/mutex.h"
#include "base/wakeup.h"
#include "compute/engine/answer.h"
#include "compute/engine/child_states.h"
#include "compute/engine/driver.h"
#include "compute/engine/ended_children.h"
#include "compute/engine/salvage_reader.h"
#include "compute/engine/save_task.h"
#include "compute/engine/saved_answers.h"
#include "compute/engine/site_reader.h"
#include "compute/engine/test_tally.h"

namespace tine::engine {
namespace {

using schedule::Scheduler;

// What an aborted run has to show is worth a short wait, but its blobs may never come.
constexpr schedule::Duration kLongestWaitAfterAbort = std::chrono::seconds(3);
// The next look reads the rest.
constexpr schedule::Duration kLongestReadingOfVerdicts = std::chrono::seconds(2);

class LeadReader : public SiteReader {
 public:
  LeadReader(Driver& driver, std::shared_ptr<Site> site, Leadership& leadership, std::stop_token stop)
      : SiteReader(driver, std::move(site), std::move(stop)), leadership_(leadership) {}

 protected:
  Result<> OnSlow(schedule::Duration waited) override {
    const std::optional<Error> failure = leadership_.failure();
    if (failure && waited > kLongestWaitAfterAbort) return std::unexpected(*failure);
    return {};
  }

 private:
  Leadership& leadership_;
};

// Reads the root's answer, all of which is needed. A guess has no task run again, so while it waits for one blob it
// demands those that it has been told will follow. Then their tasks run side by side.
class AnswerReader final : public LeadReader {
 public:
  AnswerReader(Driver& driver, const std::shared_ptr<Site>& site, Leadership& leadership)
      : LeadReader(driver, site, leadership, leadership.lost()), driver_(driver), site_(site) {}

  void Prefetch(std::span<const Ref> refs) override {
    LeadReader::Prefetch(refs);
    const MutexLock lock(mutex_);
    std::ranges::copy_if(refs, std::back_inserter(wanted_), [&](const Ref& ref) { return !IsHere(ref); });
    while (!wanted_.empty() && (IsHere(wanted_.front()) || wanted_.size() > kMostWanted)) wanted_.pop_front();
  }

 private:
  static constexpr std::size_t kMostWanted = 8192;
  static constexpr std::size_t kMostDemanded = 256;
  static constexpr std::chrono::milliseconds kBetweenDemands{50};

  bool IsHere(const Ref& ref) const { return site_->cache->Contains(ref.hash); }

  Result<> OnSlow(schedule::Duration waited) override {
    TRY(LeadReader::OnSlow(waited));
    std::vector<Ref> refs;
    if (const MutexLock lock(mutex_); Passed(next_demand_)) {
      next_demand_ = After(kBetweenDemands);
      std::erase_if(wanted_, [&](const Ref& ref) { return IsHere(ref); });
      std::copy_n(wanted_.begin(), std::min(wanted_.size(), kMostDemanded), std::back_inserter(refs));
    }
    driver_.Tell([&](Scheduler& scheduler) {
      for (const Ref& ref : refs) scheduler.Fetch(site_->run, ref);
    });
    return {};
  }

  Driver& driver_;
  const std::shared_ptr<Site> site_;
  Mutex mutex_;
  std::deque<Ref> wanted_ GUARDED_BY(mutex_);
  Deadline next_demand_ GUARDED_BY(mutex_);
};

// Does not ask for what this node has retired, since that would have it made again.
class ThriftyReader final : public BlobSource {
 public:
  ThriftyReader(Driver& driver, std::shared_ptr<Site> site, Leadership& leadership, std::stop_token stop)
      : driver_(driver), site_(site), reader_(driver, std::move(site), leadership, std::move(stop)) {}

  Result<Blob> Get(const Ref& ref) override {
    if (IsElsewhere(ref)) return reader_.Get(ref);
    if (std::optional<Blob> blob = site_->cache->Find(ref.hash)) return *std::move(blob);
    return Fail(ErrorKind::kNotFound, "the blob has been retired");
  }

  void Prefetch(std::span<const Ref> refs) override {
    std::vector<Ref> elsewhere;
    std::ranges::copy_if(refs, std::back_inserter(elsewhere), [&](const Ref& ref) { return IsElsewhere(ref); });
    reader_.Prefetch(elsewhere);
  }

 private:
  bool IsElsewhere(const Ref& ref) const {
    return !driver_.Tell([&](Scheduler& scheduler) { return scheduler.IsHolder(site_->run, ref.origin); });
  }

  Driver& driver_;
  std::shared_ptr<Site> site_;
  LeadReader reader_;
};

// Waits in vain only once, and briefly. After that it has only what is on this node.
class BriefReader final : public SiteReader {
 public:
  using SiteReader::SiteReader;

 private:
  Result<> Ask(const Ref& ref) override { return has_given_up_ ? TooSlow() : SiteReader::Ask(ref); }
  Result<> OnSlow(schedule::Duration waited) override {
    has_given_up_ = waited > std::chrono::seconds(1);
    return has_given_up_ ? TooSlow() : Result<>();
  }
  static Result<> TooSlow() { return Fail(ErrorKind::kUnavailable, "it is not at hand"); }

  bool has_given_up_ = false;
};

class Led final : public LedRun {
 public:
  Led(Driver& driver, std::shared_ptr<Site> site, Epoch epoch, std::shared_ptr<Leadership> leadership)
      : driver_(driver),
        run_(site->run),
        epoch_(epoch),
        site_(std::move(site)),
        leadership_(std::move(leadership)),
        reader_(driver, site_, *leadership_) {}

  ~Led() override { Resign(); }

  void Resign() override {
    driver_.Tell([&](Scheduler& scheduler) { scheduler.Resign(run_, epoch_); });
  }

  Result<TaskResult> Compute(const std::stop_token& stop, const Publish& publish, const Witness& witness) override {
    const Publish count_and_publish = [&](const Transcript& addition) {
      for (const Step& step : addition.steps) {
        if (step.test) tally_.Add(step.task.number(), !step.failure, *step.test);
      }
      publish(addition);
    };
    leadership_->SetPublisher(&count_and_publish, &witness);
    driver_.Tell([&](Scheduler& scheduler) { scheduler.StartRoot(run_, epoch_); });
    std::optional<schedule::Ending> ending = leadership_->ending().Wait(stop);
    if (!ending) {
      Halt();
      ending = Error{ErrorKind::kCancelled, "the run was stopped"};
    }
    leadership_->SetPublisher(nullptr, nullptr);
    if (const auto* answer = std::get_if<schedule::Answer>(&*ending)) {
      driver_.Tell([&](Scheduler& /*scheduler*/) { path_ = answer->path; });
    }
    return UnpackResult(*ending, TaskId::Root(), *this);
  }

  void UseSaved(std::shared_ptr<SavedTasks> saved) override {
    driver_.Tell([&](Scheduler& /*scheduler*/) { site_->saved = saved; });
  }

  void Restore(NodeId maker, std::vector<schedule::Finished> answers) override {
    const Account::Scope scope(account());
    std::erase_if(answers, [&](const schedule::Finished& one) { return IsOverruled(one); });
    ended_.Restore(answers);
    driver_.Tell([&](Scheduler& scheduler) { scheduler.Restore(run_, epoch_, maker, answers); });
  }

  std::vector<schedule::Finished> ListQuickAnswers() override {
    const std::vector<schedule::StartedChild> started =
        driver_.Tell([&](Scheduler& scheduler) { return scheduler.ListStartedChildren(run_, epoch_); });
    schedule::Indexes covered = leadership_->JoinedNumbers();
    std::vector<schedule::Finished> answers =
        QuickAnswersOf(started, covered, [&](const schedule::StartedChild& child) {
          const MutexLock lock(verdicts_mutex_);
          const auto found = verdicts_.find(child.number);
          return found != verdicts_.end() && found->second.is_quick ? std::optional(found->second.result)
                                                                    : std::nullopt;
        });
    for (const schedule::Finished& one : answers) covered.add(TaskId::FirstTryOf(one.task.number()));
    covered += driver_.Tell([&](Scheduler& scheduler) { return scheduler.AbandonedByRoot(run_, epoch_); });
    const MutexLock lock(verdicts_mutex_);
    std::ranges::copy_if(earlier_quick_answers_, std::back_inserter(answers), [&](const schedule::Finished& one) {
      return !boost::icl::contains(covered, TaskId::FirstTryOf(one.task.number()));
    });
    return earlier_quick_answers_ = std::move(answers);
  }

  void RestoreQuickAnswers(std::vector<schedule::Finished> answers) override {
    ended_.Restore(answers);
    const MutexLock lock(verdicts_mutex_);
    earlier_quick_answers_ = std::move(answers);
  }

  CpuShares cpu_shares() const override {
    return driver_.Tell([&](Scheduler& scheduler) {
      const CpuShares shares = scheduler.cpu_shares(run_, epoch_);
      return shares.empty() ? last_cpu_shares_ : shares;
    });
  }

  void RestoreCpuShares(const CpuShares& shares) override {
    driver_.Tell([&](Scheduler& scheduler) { scheduler.RestoreCpuShares(run_, epoch_, shares); });
  }

  void RemakeLost(std::span<const std::uint32_t> children, const std::function<bool(NodeId)>& is_lost) override {
    // A root that has gone on may have retired the child's snapshot, and would have to start again.
    const schedule::Indexes past = IsList() ? schedule::Indexes() : leadership_->JoinedNumbers();
    driver_.Tell([&](Scheduler& scheduler) {
      for (const std::uint32_t number : children) {
        const TaskId child = TaskId::Root().Child(number);
        const std::optional<NodeId> holder = scheduler.HolderOf(run_, child);
        if (holder && is_lost(*holder) && !boost::icl::contains(past, number)) scheduler.Remake(run_, epoch_, child);
      }
    });
  }

  void SaveFromHere(std::span<const std::uint32_t> children, std::span<const std::uint32_t> with_files,
                    const std::stop_token& stop) override {
    const Account::Scope scope(account());
    const schedule::Indexes joined = leadership_->JoinedNumbers();
    const auto saved = driver_.Tell([&](Scheduler& /*scheduler*/) { return site_->saved.lock(); });
    for (const std::uint32_t number : children) {
      if (!saved || stop.stop_requested()) return;
      if (boost::icl::contains(joined, number) && !std::ranges::binary_search(with_files, number)) continue;
      BriefReader reader(driver_, site_, stop);
      if (const std::optional<schedule::Finished> child = FindOrRemake(number, *saved, stop)) {
        std::ignore = SaveWhatIsLacking(driver_, site_, *child, IsList(), *saved, reader);  // The next call goes on.
      }
    }
  }

  void Recall(const std::stop_token& stop) override {
    driver_.Tell([&](Scheduler& scheduler) { scheduler.RecallRootsChildren(run_, epoch_); });
    const auto is_waiting = [&](Scheduler& scheduler) { return scheduler.IsRecallingRootsChildren(run_, epoch_); };
    while (driver_.Tell(is_waiting) && Sleep(Scheduler::kBusyTick, stop)) {
    }
  }

  std::vector<NodeId> Workers() const override {
    const std::set<NodeId> nodes = driver_.Tell([&](Scheduler& scheduler) { return scheduler.HealthyCrew(run_); });
    return {nodes.begin(), nodes.end()};
  }

  void MoveIfCheap() override {
    driver_.Tell([&](Scheduler& scheduler) { scheduler.MoveRootIfCheap(run_, epoch_); });
  }

  void Halt() override {
    driver_.Tell([&](Scheduler& scheduler) { scheduler.StopRoot(run_, epoch_); });
    leadership_->OnRootEnded(Error{ErrorKind::kAbort, "the run was stopped before its data could be fetched"});
  }

  Salvage Gather(std::stop_token stop) override {
    Halt();
    schedule::RootsChildren all =
        driver_.Tell([&](Scheduler& scheduler) { return scheduler.ListRootsChildren(run_, epoch_); });
    const JoinedChildren& joined = leadership_->joined();
    if (site_->ended.stop_requested()) {  // The scheduler has forgotten them.
      all.dropped = driver_.Tell([&](Scheduler& /*scheduler*/) { return dropped_; });
      all.forked = schedule::Indexes(schedule::Interval(0, joined.forked())) - all.dropped;
    }
    Salvage salvage{.ended = joined.ListChildren(), .blobs = std::make_unique<SalvageReader>(driver_, site_, stop)};
    AddSavedAnswers(all, joined.numbers(), stop);
    salvage.dropped = DroppedChildren();
    if (!all.forked.empty()) salvage.forked = all.forked.rbegin()->upper();
    salvage.ever_forked = std::max(salvage.forked, joined.forked());
    // Of an earlier root's forks, the scheduler knows only the children that some worker or pack still has.
    if (epoch_ > Epoch{1} && salvage.forked > 0) {
      all.forked = schedule::Indexes(schedule::Interval(0, salvage.forked)) - all.dropped;
      for (const auto [first, end] : salvage.dropped) all.forked.subtract(schedule::Interval(first, end));
    }
    schedule::Indexes unfinished = all.forked - joined.numbers();
    for (const auto& [task, answer] : all.ended) {
      const std::uint32_t number = TaskId::FirstTryOf(task.number());
      if (boost::icl::contains(joined.numbers(), number)) continue;
      Result<TaskResult> result = UnpackResult(answer, task, *salvage.blobs);
      if (result && IsOverruled(task, *result)) continue;
      result ? unfinished.subtract(number) : unfinished.add(number);
      if (result) salvage.ended.push_back(joined.Unjoined(task, *std::move(result)));
    }
    for (const schedule::Interval& numbers : unfinished) {
      salvage.unfinished.push_back({numbers.lower(), numbers.upper() - numbers.lower()});
    }
    return salvage;
  }

  std::vector<ChildRange> DroppedChildren() const override {
    std::vector<ChildRange> dropped;
    for (const schedule::Interval& numbers :
         driver_.Tell([&](Scheduler& scheduler) { return dropped_ + scheduler.AbandonedByRoot(run_, epoch_); })) {
      dropped.push_back({numbers.lower(), numbers.upper()});
    }
    return dropped;
  }

  Result<std::optional<ChildFiles>> FilesOfChild(std::uint32_t number, const std::stop_token& stop) override {
    const TaskId task = TaskId::Root().Child(number);
    auto blobs = std::make_unique<SalvageReader>(driver_, site_, stop);
    // In this order, since it may be joined meanwhile.
    const std::optional<schedule::Answer> answer =
        driver_.Tell([&](Scheduler& scheduler) { return FindAnswer(scheduler, task); });
    if (std::optional<Salvage::Child> joined = leadership_->FindJoined(task)) {
      return ChildFiles{std::move(joined->files), std::move(blobs)};
    }
    if (!answer) return std::nullopt;
    TaskResult result = TRY(UnpackResult(*answer, task, *blobs));
    if (IsOverruled(task, result)) return std::nullopt;
    return ChildFiles{std::move(result.files), std::move(blobs)};
  }

  std::optional<NodeId> FindNodeOfTest(std::uint32_t test) const override {
    return driver_.Tell([&](Scheduler& scheduler) { return scheduler.FindNodeOfTest(run_, epoch_, test); });
  }

  bool CancelTest(std::uint32_t test) override {
    return driver_.Tell([&](Scheduler& scheduler) {
      if (!scheduler.CancelTest(run_, epoch_, test)) return false;
      const MutexLock lock(cancelled_mutex_);
      cancelled_.insert(test);
      return true;
    });
  }

  bool IsCancelled(std::uint32_t test) const override {
    const MutexLock lock(cancelled_mutex_);
    return cancelled_.contains(test);
  }

  void RestoreCancelled(std::span<const std::uint32_t> tests) override {
    driver_.Tell([&](Scheduler& scheduler) { scheduler.RestoreCancelled(run_, epoch_, tests); });
    const MutexLock lock(cancelled_mutex_);
    cancelled_ = {tests.begin(), tests.end()};
  }

  TestCounts CountTests() override {
    BriefReader reader(driver_, site_, site_->ended.get_token());
    for (const schedule::StartedChild& child :
         driver_.Tell([&](Scheduler& scheduler) { return scheduler.ListStartedChildren(run_, epoch_); })) {
      if (!child.answer.bytes || tally_.Has(child.number)) continue;
      const auto result = FileOf(child.answer).size > 0 ? ReadVerdict(child, &reader) : UnpackIfInline(child.answer);
      if (result && result->test) tally_.Add(child.number, result->outcome == Outcome::kOk, *result->test);
    }
    return tally_.counts();
  }

  std::unique_ptr<BlobSource> OpenReader(std::stop_token stop) override {
    return std::make_unique<ThriftyReader>(driver_, site_, *leadership_, std::move(stop));
  }

  Account* account() const override { return &site_->cache->account(); }

  Progress progress() const override {
    return driver_.Tell(
        [&](Scheduler& scheduler) { return scheduler.progress(run_, epoch_).value_or(last_.progress); });
  }

  Activity Observe() const override {
    Activity activity;
    const std::vector<schedule::StartedChild> started = driver_.Tell([&](Scheduler& scheduler) {
      activity = scheduler.Observe(run_, epoch_).value_or(last_);
      if (path_) activity.path = *path_;
      return scheduler.ListStartedChildren(run_, epoch_);
    });
    const schedule::Indexes joined = leadership_->JoinedNumbers();
    const auto is_joined = [&](std::uint32_t number) {
      return boost::icl::contains(joined, TaskId::FirstTryOf(number));
    };
    BriefReader reader(driver_, site_, site_->ended.get_token());
    const Deadline enough = After(kLongestReadingOfVerdicts);
    activity.children = StatesOf(started, [&](const schedule::StartedChild& child) {
      return ReadVerdict(child, is_joined(child.number) || Passed(enough) ? nullptr : &reader);
    });
    activity.children = ended_.Complete(std::move(activity.children), joined + IndexesOf(DroppedChildren()));
    const MutexLock lock(verdicts_mutex_);
    std::erase_if(verdicts_, [&](const auto& one) { return !one.second.result.test && is_joined(one.first); });
    return activity;
  }

  void End() override {
    const auto [ticket, efforts] = driver_.Tell(
        [&](Scheduler& scheduler) { return std::pair(scheduler.ticket(run_), scheduler.efforts(run_, epoch_)); });
    if (const auto file = ticket ? leadership_->history().Finish(*ticket, efforts) : std::nullopt) {
      driver_.SaveHistory(*ticket, *file);
    }
    driver_.Tell([&](Scheduler& scheduler) {
      if (std::optional<Activity> last = scheduler.Observe(run_, epoch_)) {
        last_ = *std::move(last);
        last_cpu_shares_ = scheduler.cpu_shares(run_, epoch_);
      }
      dropped_ += scheduler.AbandonedByRoot(run_, epoch_);
      scheduler.EndRun(run_, epoch_);
    });
  }

  Result<Blob> Get(const Ref& ref) override { return reader_.Get(ref); }
  void Prefetch(std::span<const Ref> refs) override { reader_.Prefetch(refs); }

 private:
  // Not by the site's context, which a lead lacks until it has run a task.
  bool IsList() const {
    const auto ticket = driver_.Tell([&](Scheduler& scheduler) { return scheduler.ticket(run_); });
    return ticket && ticket->job.tests;
  }

  // A test may have ended on its node just as it was cancelled. That result does not count.
  bool IsOverruled(const schedule::Finished& one) const { return one.grants.empty() && IsCancelled(one.task.number()); }
  bool IsOverruled(const TaskId& task, const TaskResult& result) const {
    return result.test && !result.test->is_cancelled && IsCancelled(task.number());
  }

  // Of a result that is in a file. That may be all of a child's writes, so it is read only once, and only from `blobs`.
  std::optional<TaskResult> ReadVerdict(const schedule::StartedChild& child, BlobSource* blobs) const {
    if (const MutexLock lock(verdicts_mutex_); verdicts_.contains(child.number))
      return verdicts_.at(child.number).result;
    if (blobs == nullptr) return std::nullopt;
    const Account::Scope scope(account());
    const Result<TaskResult> whole = UnpackResult(child.answer, TaskId::Root().Child(child.number), *blobs);
    if (!whole) return std::nullopt;
    const MutexLock lock(verdicts_mutex_);
    return (verdicts_[child.number] = {VerdictOf(*whole), IsQuickAnswer(*whole)}).result;
  }

  // If nobody has kept the child's answer, it is run again, and its node then saves it.
  std::optional<schedule::Finished> FindOrRemake(std::uint32_t number, const SavedTasks& saved,
                                                 const std::stop_token& stop) {
    auto child = driver_.Tell([&](Scheduler& scheduler) {
      const auto second = scheduler.FindFinished(run_, TaskId::Root().Child(number + TaskId::kSecondTry));
      return second ? second : scheduler.FindFinished(run_, TaskId::Root().Child(number));
    });
    if (!child || std::get<schedule::Answer>(child->ending).bytes) return child;
    if (const auto answer = driver_.Tell([&](Scheduler& scheduler) { return FindAnswer(scheduler, child->task); })) {
      child->ending = *answer;
      return child;
    }
    const TaskId task = std::exchange(child, std::nullopt)->task;
    if (!saved.Has(task)) driver_.Tell([&](Scheduler& scheduler) { scheduler.Remake(run_, epoch_, task); });
    Mutex mutex;
    const auto take = [&](NodeId /*maker*/, const std::vector<schedule::Finished>& answers) {
      const auto found = std::ranges::find(answers, task, &schedule::Finished::task);
      if (const MutexLock lock(mutex); found != answers.end()) child = *found;
    };
    saved.ReadAnswers([&](NodeId /*maker*/, const TaskId& one) { return one == task; }, take, stop);
    return child;
  }

  // The scheduler's answers are only a cache, which it sheds when it is short of memory.
  void AddSavedAnswers(schedule::RootsChildren& all, const schedule::Indexes& joined, const std::stop_token& stop) {
    const std::shared_ptr<SavedTasks> saved =
        driver_.Tell([&](Scheduler& /*scheduler*/) { return site_->saved.lock(); });
    if (!saved) return;
    const schedule::Indexes settled = joined + all.dropped;
    const auto is_wanted = [&](NodeId /*maker*/, const TaskId& child) {
      return !boost::icl::contains(settled, TaskId::FirstTryOf(child.number())) &&
             !boost::icl::contains(all.retried, child.number()) && !all.ended.contains(child);
    };
    Mutex mutex;
    std::map<TaskId, schedule::Answer> found;
    const auto add = [&](NodeId maker, const std::vector<schedule::Finished>& answers) {
      const MutexLock lock(mutex);
      for (const schedule::Finished& one : answers) {
        const auto* answer = std::get_if<schedule::Answer>(&one.ending);
        if (answer != nullptr && is_wanted(maker, one.task) && !IsOverruled(one)) found.emplace(one.task, *answer);
      }
    };
    saved->ReadAnswers(is_wanted, add, stop);
    const MutexLock lock(verdicts_mutex_);
    add(NodeId(), earlier_quick_answers_);
    all.ended.merge(found);
    DropFirstTries(all.ended);
  }

  std::optional<schedule::Answer> FindAnswer(const Scheduler& scheduler, const TaskId& child) const {
    const schedule::RootsChildren all = scheduler.ListRootsChildren(run_, epoch_);
    if (const auto ended = all.ended.find(child); ended != all.ended.end()) return ended->second;
    // A lead that is short of memory keeps an answer only where it waits for its join.
    for (const schedule::StartedChild& one : scheduler.ListStartedChildren(run_, epoch_)) {
      if (one.number == child.number() && one.answer.bytes && !one.answer.needs_heap) return one.answer;
    }
    return std::nullopt;
  }

  Driver& driver_;
  RunId run_;
  Epoch epoch_;
  std::shared_ptr<Site> site_;
  std::shared_ptr<Leadership> leadership_;
  AnswerReader reader_;
  mutable EndedChildren ended_;
  TestTally tally_;
  mutable Mutex cancelled_mutex_;
  std::set<std::uint32_t> cancelled_ GUARDED_BY(cancelled_mutex_);  // It outlasts the scheduler's.
  mutable Mutex verdicts_mutex_;
  struct Verdict {
    TaskResult result;
    bool is_quick = false;
  };
  mutable std::map<std::uint32_t, Verdict> verdicts_ GUARDED_BY(verdicts_mutex_);
  // As last listed, here or by an earlier lead. They may have been shown, so they outlast the scheduler's copies.
  std::vector<schedule::Finished> earlier_quick_answers_ GUARDED_BY(verdicts_mutex_);
  Activity last_;                             // As of End. Under the driver's lock.
  schedule::Indexes dropped_;                 // Likewise.
  CpuShares last_cpu_shares_;                 // Likewise.
  std::shared_ptr<const CriticalPath> path_;  // The root's. Likewise.
};

}  // namespace

std::unique_ptr<LedRun> MakeLedRun(Driver& driver, std::shared_ptr<Site> site, Epoch epoch,
                                   std::shared_ptr<Leadership> leadership) {
  return std::make_unique<Led>(driver, std::move(site), epoch, std::move(leadership));
}

}  // namespace tine::engine
