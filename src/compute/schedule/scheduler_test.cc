// One scheduler, leading a run, with the test playing its tasks and its peers.

#include "compute/schedule/scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error_code.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr RunId kRun{7};
constexpr Epoch kEpoch{3};
constexpr NodeId kWorker{1};
constexpr NodeId kOtherWorker{2};

Answer AnswerOf(const std::string& text) {
  return {std::make_shared<const Bytes>(ToBytes(AsBytes(text))), FingerprintOf(AsBytes(text))};
}

class Lead : public ::testing::Test {
 protected:
  void SetUp() override {
    scheduler_.Advance(now_);
    ASSERT_TRUE(scheduler_.Lead({.run = kRun, .epoch = kEpoch}));
    scheduler_.StartRoot(kRun, kEpoch);
    root_ = Take<StartAttempt>().at(0).id;
  }

  template <class T>
  std::vector<T> Take() {
    scheduler_.TakeEffects(effects_);
    std::vector<T> taken;
    std::erase_if(effects_, [&](const Effect& effect) {
      if (std::holds_alternative<T>(effect)) taken.push_back(std::get<T>(effect));
      return std::holds_alternative<T>(effect);
    });
    return taken;
  }

  void Pass(Duration time) {
    for (const Time end = now_ + time; now_ < end; scheduler_.Tick()) scheduler_.Advance(now_ += 10ms);
  }

  void Fork(std::uint32_t count) {
    fork_ = std::make_shared<const ForkSpec>(TaskId::Root(), 0, count);
    scheduler_.Fork(root_, fork_);
  }

  // The indexes that the node is given when it pulls.
  std::vector<std::uint32_t> PullFor(NodeId node) {
    Take<Send>();
    scheduler_.OnMessage(node, {kRun, kEpoch, Pull{1}});
    const Message reply = Take<Send>().at(0).message;
    std::vector<std::uint32_t> indexes;
    if (const auto* lease = std::get_if<Lease>(&reply.body)) {
      for (const Assignment& child : lease->children) indexes.push_back(child.index);
    }
    return indexes;
  }

  void ReportFrom(NodeId node, std::uint32_t index, Ending ending, Epoch epoch = kEpoch) {
    const Finished finished{fork_->ChildId(index), 0, FingerprintOf(Encode(fork_)), {}, std::move(ending)};
    scheduler_.OnMessage(node, {kRun, epoch, Report{{finished}, 1}});
  }

  std::vector<std::string> Await(std::uint32_t index, std::uint32_t end) {
    std::vector<std::string> texts;
    for (const Ending& ending : scheduler_.Await(root_, {0, index, end})) {
      const auto* answer = std::get_if<Answer>(&ending);
      texts.emplace_back(answer != nullptr ? AsText(*answer->bytes) : std::get<Error>(ending).message);
    }
    return texts;
  }

  Error RootError() { return std::get<Error>(Take<RootEnded>().at(0).ending); }

  std::uint32_t spill_faults_ = 0;
  Scheduler scheduler_{
      {.has_blob = [](RunId, const Hash&) { return false; }, .spill_faults = [this](RunId) { return spill_faults_; }}};
  Time now_{};
  std::vector<Effect> effects_;
  AttemptId root_;
  std::shared_ptr<const ForkSpec> fork_;
};

TEST_F(Lead, OnlyShortTasksWhoseSiblingsHaveWaitedGiveUpTheirSlotsAtOnce) {
  Fork(100);
  Await(0, 100);
  StartAttempt latest = Take<StartAttempt>().at(0);
  const auto after_ten = [&](Duration wall, Duration waited, std::uint32_t bytes) {
    for (int i = 0; i < 10; ++i) {
      scheduler_.Finish(latest.id, AnswerOf("done"), {.wall = wall, .data = {bytes, waited}});
      Await(0, 100);
      latest = Take<StartAttempt>().at(0);
    }
    return latest.waits_often;
  };
  EXPECT_FALSE(after_ten(50ms, 1ms, 1 << 20));
  EXPECT_TRUE(after_ten(50ms, 40ms, 1 << 20));
  EXPECT_TRUE(after_ten(50ms, 40ms, 8 << 20));
  EXPECT_TRUE(after_ten(900ms, 850ms, 8 << 20));
  EXPECT_FALSE(after_ten(5s, 4s, 1 << 20));
}

TEST_F(Lead, StartsATaskBesideOnlyOneThatWaitsForEachSlotWhileItsLinksAreFull) {
  Fork(100);
  ReportFrom(kWorker, 99, AnswerOf("made"));
  Await(0, 100);
  std::vector<StartAttempt> started = Take<StartAttempt>();
  for (int i = 0; i < 10; ++i) {
    scheduler_.Finish(started.at(0).id, AnswerOf("done"), {.wall = 50ms, .data = {8 << 20, 40ms}});
    Await(0, 100);
    started = Take<StartAttempt>();
  }
  ASSERT_TRUE(started.at(0).waits_often);
  int waiting = 0;
  const auto let_all_wait = [&] {
    for (; !started.empty(); started = Take<StartAttempt>(), ++waiting) scheduler_.SetFetching(started[0].id, true);
  };
  const auto hash_of = [](int blob) { return HashBytes(AsBytes(std::to_string(blob))); };

  for (int blob = 0; blob < 256; ++blob) scheduler_.Fetch(kRun, {hash_of(blob), fork_->ChildId(99)});
  let_all_wait();
  EXPECT_EQ(waiting, 1 + 1);

  scheduler_.OnBlobStored(kRun, hash_of(0));
  Pass(10ms);
  started = Take<StartAttempt>();
  let_all_wait();
  EXPECT_EQ(waiting, 5 + 1);
}

TEST_F(Lead, TellsAWorkerWhichOfItsTasksAJoinIsWaitingFor) {
  Fork(100);
  const auto reply_to = [&](NodeId node, auto body) {
    Take<Send>();
    scheduler_.OnMessage(node, {kRun, kEpoch, std::move(body)});
    return Take<Send>().at(0).message.body;
  };
  const Lease early = std::get<Lease>(reply_to(kWorker, Pull{1}));
  EXPECT_FALSE(early.awaited);
  const std::uint32_t index = early.children.at(0).index;
  const Report report{.holding = {fork_->ChildId(index)}};

  Await(0, index);
  EXPECT_THAT(std::get<Receipt>(reply_to(kWorker, report)).awaited, IsEmpty());
  Await(0, 100);
  EXPECT_EQ(std::get<Receipt>(reply_to(kWorker, report)).awaited, report.holding);
  EXPECT_TRUE(std::get<Lease>(reply_to(kOtherWorker, Pull{1})).awaited);
}

TEST_F(Lead, GivesNoResultOfAChildWhoseForkHasChangedInMemory) {
  const auto fork = std::make_shared<ForkSpec>(TaskId::Root(), 0, 1);
  scheduler_.Fork(root_, fork);
  Await(0, 1);
  const AttemptId child = Take<StartAttempt>().at(0).id;
  fork->argument ^= 1;
  scheduler_.Finish(child, AnswerOf("wrong"), {});
  EXPECT_THAT(Await(0, 1), testing::Not(testing::Contains("wrong")));
}

TEST_F(Lead, HandsOverEachResultOnceInForkOrder) {
  Fork(3);
  for (const std::uint32_t index : {2, 1, 1, 0, 2}) ReportFrom(kWorker, index, AnswerOf(std::to_string(index)));
  EXPECT_THAT(Await(0, 2), ElementsAre("0", "1"));
  ReportFrom(kOtherWorker, 1, AnswerOf("1"));
  EXPECT_THAT(Await(2, 3), ElementsAre("2"));
  EXPECT_EQ(scheduler_.progress(kRun, kEpoch)->done, 3);
}

TEST_F(Lead, ShowsAWaitingParentTheResultsBeyondTheGapWithoutHandingThemOver) {
  Fork(1000);
  Join join{0, 0, 1000, {.end = 1000}};
  for (std::uint32_t index = 0; index < 400; ++index) {
    if (index != 0 && index != 5 && index != 398) ReportFrom(kWorker, index, AnswerOf(std::to_string(index)));
  }
  EXPECT_THAT(scheduler_.Await(root_, join), IsEmpty());
  Pass(10ms);
  EXPECT_EQ(Take<WakeAttempt>().size(), 1);
  const Preview preview = scheduler_.LookAhead(root_, join);
  EXPECT_EQ(preview.first, 6);
  EXPECT_EQ(preview.answers.size(), 392);

  join = {0, 0, 6, {398, 1000}};
  Answer needs_heap = AnswerOf("398");
  needs_heap.needs_heap = true;
  ReportFrom(kWorker, 398, needs_heap);
  EXPECT_THAT(scheduler_.LookAhead(root_, join).answers, IsEmpty());
  for (const std::uint32_t index : {0, 5}) ReportFrom(kWorker, index, AnswerOf(std::to_string(index)));
  EXPECT_THAT(Await(0, 7), ElementsAre("0", "1", "2", "3", "4", "5", "6"));
  scheduler_.Skip(root_, {0, 7, 397});
  EXPECT_THAT(Await(397, 1000), ElementsAre("397", "398"));
}

TEST_F(Lead, ShedsOnlyResultsThatNoJoinHasAskedForAndTakesThemAgain) {
  Fork(3);
  EXPECT_THAT(Await(0, 2), IsEmpty());
  ReportFrom(kWorker, 1, AnswerOf("b"));
  Answer ahead = AnswerOf("c");
  const std::weak_ptr<const Bytes> bytes = ahead.bytes;
  ReportFrom(kWorker, 2, std::move(ahead));
  EXPECT_GT(scheduler_.BytesToShed(kRun), 0);
  scheduler_.ShedResults(kRun);
  EXPECT_TRUE(bytes.expired());
  EXPECT_EQ(scheduler_.BytesToShed(kRun), 0);

  ReportFrom(kWorker, 0, AnswerOf("a"));
  EXPECT_THAT(Await(0, 3), ElementsAre("a", "b"));
  EXPECT_THAT(PullFor(kOtherWorker), ElementsAre(2));
  ReportFrom(kOtherWorker, 2, AnswerOf("c"));
  EXPECT_THAT(Await(2, 3), ElementsAre("c"));
}

TEST_F(Lead, AWaitingParentGivesItsSlotToItsChild) {
  Fork(1);
  EXPECT_THAT(Take<StartAttempt>(), IsEmpty());
  EXPECT_THAT(Await(0, 1), IsEmpty());
  scheduler_.Finish(Take<StartAttempt>().at(0).id, AnswerOf("child"), {});
  EXPECT_EQ(Take<WakeAttempt>().at(0).serial, root_.serial);
  EXPECT_THAT(Await(0, 1), ElementsAre("child"));
}

TEST_F(Lead, AJoinBehindPausedTasksDoesNotWaitForABatchThatCannotStart) {
  Fork(300);
  EXPECT_THAT(Await(2, 300), IsEmpty());
  scheduler_.Finish(Take<StartAttempt>().at(0).id, AnswerOf("child"), {});
  for (int paused = 0; paused < 2; ++paused) scheduler_.SetFetching(Take<StartAttempt>().at(0).id, true);
  Pass(10ms);
  for (std::uint32_t index = 3; index < 300; ++index) {
    ASSERT_EQ(Take<WakeAttempt>().size(), 1) << index;
    ASSERT_THAT(Await(index - 1, 300), ElementsAre("child"));
    ASSERT_THAT(Await(index, 300), IsEmpty());
    scheduler_.Finish(Take<StartAttempt>().at(0).id, AnswerOf("child"), {});
  }
}

TEST_F(Lead, LendsAChildAgainOnlyWhenItsWorkerGoesQuiet) {
  Fork(1);
  EXPECT_THAT(PullFor(kWorker), ElementsAre(0));
  for (int beat = 0; beat < 100; ++beat) {
    Pass(500ms);
    scheduler_.OnMessage(kWorker, {kRun, kEpoch, Report{.holding = {fork_->ChildId(0)}}});
  }
  EXPECT_THAT(PullFor(kOtherWorker), IsEmpty());
  Pass(1200ms);
  EXPECT_THAT(PullFor(kOtherWorker), ElementsAre(0));
}

TEST_F(Lead, AbortsAndNamesTheTaskIfTwoAttemptsDisagree) {
  Fork(20);
  ReportFrom(kWorker, 17, AnswerOf("one thing"));
  ReportFrom(kOtherWorker, 17, AnswerOf("another"));
  Pass(10ms);
  EXPECT_THAT(RootError().message, HasSubstr("two attempts at task 0.17 disagree"));
}

TEST_F(Lead, DoesNotFinishOnAResultThatIsInDispute) {
  Fork(1);
  ReportFrom(kWorker, 0, AnswerOf("one thing"));
  ReportFrom(kOtherWorker, 0, AnswerOf("another"));
  scheduler_.Finish(root_, AnswerOf("built on one thing"), {});
  EXPECT_EQ(RootError().kind, ErrorKind::kAbort);
}

TEST_F(Lead, AChildsAbortMattersOnlyAtItsJoin) {
  Fork(2);
  PullFor(kWorker);
  PullFor(kWorker);
  ReportFrom(kWorker, 1, Error{ErrorKind::kAbort, "no such log entry"});
  ReportFrom(kWorker, 0, AnswerOf("0"));
  Pass(1s);
  EXPECT_THAT(Take<RootEnded>(), IsEmpty());
  EXPECT_THAT(Await(0, 2), ElementsAre("0"));
  EXPECT_THAT(Await(1, 2), ElementsAre("no such log entry"));
}

TEST_F(Lead, GivesUpOnATaskThatCanNeverBeRun) {
  for (std::vector<StartAttempt> starts{{root_}}; !starts.empty(); starts = Take<StartAttempt>()) {
    scheduler_.Finish(starts[0].id, Error{ErrorKind::kUnavailable, "the sandbox was killed"}, {});
    Pass(20s);
  }
  const Error error = RootError();
  EXPECT_EQ(error.message, "task 0 could not be run in 11 attempts: the sandbox was killed");
  EXPECT_EQ(error.kind, ErrorKind::kUnavailable) << "so that the lead hands the run over";
}

TEST_F(Lead, NeverGivesUpOnATaskForGivingWay) {
  Fork(1);
  for (int i = 0; i < 20; ++i) {
    ASSERT_THAT(PullFor(kWorker), ElementsAre(0)) << i;
    ReportFrom(kWorker, 0, Error{ErrorKind::kUnavailable, "in any words", ErrorCode::kGaveWay});
    Pass(20s);
  }
}

TEST_F(Lead, ARootThatIsMissingABlobStartsAgainOnceForEachFaultOfTheSpillFile) {
  const auto starts_again = [&] {
    Take<StopAttempt>();
    Want want;
    want.ref = {HashBytes({}), TaskId::Root()};
    want.via = TaskId::Root();
    scheduler_.OnMessage(kWorker, {kRun, kEpoch, want});
    if (Take<StopAttempt>().empty()) return false;
    Pass(1s);
    root_ = Take<StartAttempt>().at(0).id;
    Fork(1);
    return true;
  };
  Fork(1);
  ASSERT_TRUE(starts_again());
  for (int fault = 0; fault < 2; ++fault) {
    EXPECT_FALSE(starts_again());
    ++spill_faults_;
    EXPECT_TRUE(starts_again());
  }
}

TEST_F(Lead, ARootThatRetiresBlobsStartsAgainAtOnceAfterAFaultOfTheSpillFile) {
  Want want;
  want.ref = {HashBytes({}), TaskId::Root()};
  want.via = TaskId::Root();
  Fork(1);
  ASSERT_FALSE(scheduler_.BeginRetiring(kRun).empty());
  scheduler_.OnMessage(kWorker, {kRun, kEpoch, want});
  EXPECT_TRUE(Take<StopAttempt>().empty()) << "it may only have been retired";
  ++spill_faults_;
  scheduler_.OnMessage(kWorker, {kRun, kEpoch, want});
  EXPECT_FALSE(Take<StopAttempt>().empty());
}

TEST_F(Lead, RunsALongChainOfRemakesAFewAtATime) {
  constexpr std::uint32_t kLength = 200;
  const auto chain = std::make_shared<const ForkSpec>(TaskId::Root().Child(0), 0, kLength);
  std::map<std::uint32_t, AttemptId> waiting;
  const auto wait_in_all_that_start = [&] {
    for (auto starts = Take<StartAttempt>(); !starts.empty(); starts = Take<StartAttempt>()) {
      for (const StartAttempt& start : starts) {
        waiting[start.id.task.number()] = start.id;
        scheduler_.SetFetching(start.id, true);
      }
    }
    for (const StopAttempt& stop : Take<StopAttempt>()) {
      std::erase_if(waiting, [&](const auto& entry) { return entry.second.serial == stop.serial; });
    }
  };
  scheduler_.SetFetching(root_, true);
  for (std::uint32_t index = kLength; index-- > 0;) {
    scheduler_.OnMessage(kWorker, {kRun, kEpoch, Lease{chain, {{index}}, /*remake=*/true}});
    wait_in_all_that_start();
    ASSERT_LT(waiting.size(), 20);
  }
  for (std::uint32_t index = 0; index < kLength; ++index) {
    ASSERT_TRUE(waiting.contains(index)) << index;
    scheduler_.Finish(waiting.extract(index).mapped(), AnswerOf("again"), {});
    wait_in_all_that_start();
    ASSERT_LT(waiting.size(), 20);
  }
}

TEST_F(Lead, DoesNotDeferTheRemakeOfASecondTryBehindThoseThatNeedIt) {
  const TaskId parent = TaskId::Root().Child(0);
  const auto later = std::make_shared<const ForkSpec>(parent, 1, 100);
  const auto second_try = std::make_shared<const ForkSpec>(parent, TaskId::kSecondTry, 1);
  const auto remake_and_wait = [&](const std::shared_ptr<const ForkSpec>& fork, std::uint32_t index) {
    scheduler_.OnMessage(kWorker, {kRun, kEpoch, Lease{fork, {{index}}, /*remake=*/true}});
    const AttemptId id = Take<StartAttempt>().at(0).id;
    scheduler_.SetFetching(id, true);
    return id.serial;
  };
  scheduler_.SetFetching(root_, true);
  for (std::uint32_t index = later->count; index-- > 0;) remake_and_wait(later, index);
  const std::uint64_t needed = remake_and_wait(second_try, 0);
  for (const StopAttempt& stop : Take<StopAttempt>()) EXPECT_NE(stop.serial, needed);
}

TEST(SmallNode, KeepsOnlyAsManyWaitingRemakesAsItHasMemoryFor) {
  Scheduler scheduler({.most_waiting_remakes = 2, .has_blob = [](RunId, const Hash&) { return false; }});
  const auto chain = std::make_shared<const ForkSpec>(TaskId::Root(), 0, 20);
  scheduler.OnMessage(kWorker, {kRun, kEpoch, Invite{{kRun, kEpoch, kWorker}}});
  std::set<std::uint64_t> waiting;
  for (std::uint32_t index = chain->count; index-- > 0;) {
    scheduler.OnMessage(kWorker, {kRun, kEpoch, Lease{chain, {{index}}, /*remake=*/true}});
    for (int turn = 0; turn < 2; ++turn) {
      std::vector<Effect> effects;
      scheduler.TakeEffects(effects);
      for (const Effect& effect : effects) {
        if (const auto* stop = std::get_if<StopAttempt>(&effect)) waiting.erase(stop->serial);
        if (const auto* start = std::get_if<StartAttempt>(&effect)) {
          waiting.insert(start->id.serial);
          scheduler.SetFetching(start->id, true);
        }
      }
    }
  }
  EXPECT_EQ(waiting.size(), 2);
}

TEST(SmallNode, KeepsOnlyAsManyTasksWaitingForDataAsItHasMemoryForAndOneForEachRun) {
  Scheduler scheduler({.slots = 4, .most_fetching = 4, .has_blob = [](RunId, const Hash&) { return false; }});
  std::map<RunId, int> waiting;
  for (const RunId run : {RunId{1}, RunId{2}, RunId{3}}) {
    ASSERT_TRUE(scheduler.Lead({.run = run, .epoch = kEpoch}));
    scheduler.StartRoot(run, kEpoch);
    for (int turn = 0; turn < 20; ++turn) {
      std::vector<Effect> effects;
      scheduler.TakeEffects(effects);
      for (const Effect& effect : effects) {
        const auto* start = std::get_if<StartAttempt>(&effect);
        if (start == nullptr) continue;
        if (start->id.task.is_root()) {
          scheduler.Fork(start->id, std::make_shared<const ForkSpec>(TaskId::Root(), 0, 100));
          scheduler.Await(start->id, {0, 0, 100});
        } else {
          ++waiting[start->id.run];
          scheduler.SetFetching(start->id, true);
        }
      }
    }
  }
  // Those that have the slots when the bound is reached come to wait too.
  for (const auto& [run, count] : waiting) EXPECT_LE(count, run == RunId{1} ? 7 : 4);
  EXPECT_EQ(waiting.size(), 3);
}

// The root's only child has ended on a worker, and another asks for a blob that it has not found there.
class LostBlob : public Lead {
 protected:
  void SetUp() override {
    Lead::SetUp();
    Fork(1);
    PullFor(kWorker);
    ReportFrom(kWorker, 0, AnswerOf("0"));
  }

  bool IsRemadeWhenAskedFor() {
    Take<Send>();
    Want want{.ref = {HashBytes({}), fork_->ChildId(0)}, .via = TaskId::Root(), .denied = true};
    want.failed = {fork_->ChildId(0), kWorker, 1};
    scheduler_.OnMessage(kOtherWorker, {kRun, kEpoch, want});
    return std::ranges::any_of(Take<Send>(),
                               [](const Send& send) { return std::holds_alternative<Lease>(send.message.body); });
  }
};

TEST_F(LostBlob, ARemakeThatFailsPausesLikeAnyOtherAttempt) {
  for (const Time end = now_ + 5s; now_ < end; Pass(10ms)) {
    if (IsRemadeWhenAskedFor()) ReportFrom(kOtherWorker, 0, Error{ErrorKind::kUnavailable, "the sandbox was killed"});
  }
  EXPECT_THAT(Take<RootEnded>(), IsEmpty());
}

TEST_F(LostBlob, RemakesThatNeverEndedDoNotShowThatTheTaskCannotBringItBack) {
  for (int lost = 0; lost < 50; ++lost) {
    ASSERT_TRUE(IsRemadeWhenAskedFor());
    scheduler_.OnLoss(kOtherWorker);
    Pass(200ms);
  }
  EXPECT_THAT(Take<RootEnded>(), IsEmpty());
}

TEST_F(Lead, ANewEpochForgetsThatTheLastRanOutOfAttempts) {
  scheduler_.Abort(kRun, "in any words", ErrorCode::kOutOfAttempts);
  Pass(10ms);
  const Epoch later{std::to_underlying(kEpoch) + 1};
  ASSERT_TRUE(scheduler_.Lead({.run = kRun, .epoch = later}));
  Take<RootEnded>();
  scheduler_.StartRoot(kRun, later);
  Pass(1s);
  EXPECT_THAT(Take<RootEnded>(), IsEmpty());
}

TEST_F(Lead, ANodeThatLeadsAgainDoesNotTakeItsNewRootForARemake) {
  scheduler_.Finish(root_, AnswerOf("root"), {});
  const Epoch later{std::to_underlying(kEpoch) + 1};
  ASSERT_TRUE(scheduler_.Lead({.run = kRun, .epoch = later}));
  scheduler_.StartRoot(kRun, later);
  const AttemptId again = Take<StartAttempt>().at(0).id;
  Want want{.ref = {HashBytes({}), TaskId::Root()}, .denied = true};
  want.failed = {TaskId::Root(), NodeId{0}, 1};
  scheduler_.OnMessage(kWorker, {kRun, later, want});
  scheduler_.StopRoot(kRun, later);
  const std::vector<StopAttempt> stops = Take<StopAttempt>();
  ASSERT_EQ(stops.size(), 1);
  EXPECT_EQ(stops[0].serial, again.serial);
}

TEST_F(Lead, KeepsTellingAReplacedLeadWhileAnAttemptMayBeWaitingForIt) {
  constexpr RunId kOther{8};
  const Epoch later{std::to_underlying(kEpoch) + 1};
  scheduler_.SetFetching(root_, true);
  scheduler_.OnMessage(kWorker, {kOther, kEpoch, Invite{{kOther, kEpoch, kWorker}}});
  scheduler_.OnMessage(kWorker, {kOther, kEpoch, Lease{std::make_shared<const ForkSpec>(TaskId::Root(), 0, 1), {{0}}}});
  const AttemptId waiting = Take<StartAttempt>().at(0).id;
  scheduler_.OnMessage(kOtherWorker, {kOther, later, NewEpoch{{kOther, later, kOtherWorker}}});
  const auto is_told_again = [&] {
    Take<Send>();
    Pass(3s);
    return std::ranges::any_of(Take<Send>(), [](const Send& send) {
      return send.to == kWorker && std::holds_alternative<NewEpoch>(send.message.body);
    });
  };
  EXPECT_TRUE(is_told_again());
  scheduler_.Finish(waiting, AnswerOf("done"), {});
  EXPECT_FALSE(is_told_again());
}

// The root is at its second attempt, and has forked one child.
class SecondRoot : public Lead {
 protected:
  void SetUp() override {
    Lead::SetUp();
    scheduler_.Finish(root_, Error{ErrorKind::kUnavailable, "the sandbox was killed"}, {});
    Pass(1s);
    root_ = Take<StartAttempt>().at(0).id;
    Fork(1);
  }

  bool IsStoppedByAsking(Want want) {
    want.ref = {HashBytes({}), TaskId::Root()};
    want.via = TaskId::Root();
    for (int ask = 0; ask < 200; ++ask) scheduler_.OnMessage(kWorker, {kRun, kEpoch, want});
    return !Take<StopAttempt>().empty();
  }
};

TEST_F(SecondRoot, StartsAgainIfAChildThatItHasForkedMissesOneOfItsBlobs) {
  EXPECT_TRUE(IsStoppedByAsking({.reader = 0}));
}

TEST_F(SecondRoot, IsNotStoppedByAChildThatIsAheadOfItNorByAGuess) {
  ASSERT_FALSE(scheduler_.BeginRetiring(kRun).empty());
  EXPECT_FALSE(IsStoppedByAsking({.reader = 1}));
  EXPECT_FALSE(IsStoppedByAsking({.guess = true}));
  EXPECT_TRUE(IsStoppedByAsking({.reader = 0}));
}

TEST_F(Lead, NeverGivesUpOnATaskForWantOfItsLead) {
  std::vector<StartAttempt> starts{{root_}};
  for (int failures = 0; failures < 30; ++failures, starts = Take<StartAttempt>()) {
    ASSERT_EQ(starts.size(), 1);
    scheduler_.Finish(starts[0].id, Error{ErrorKind::kUnavailable, "in any words", ErrorCode::kLeadOutOfReach}, {});
    Pass(20s);
  }
  EXPECT_THAT(Take<RootEnded>(), IsEmpty());
}

TEST_F(Lead, BacksUpALongChildOfANodeThatSaysThatItCrawls) {
  Fork(1);
  PullFor(kWorker);
  scheduler_.OnMessage(kWorker, {kRun, kEpoch, Report{.holding = {fork_->ChildId(0)}, .crawling = true}});
  Pass(200ms);
  EXPECT_THAT(PullFor(kWorker), IsEmpty());
  EXPECT_THAT(PullFor(kOtherWorker), ElementsAre(0));
}

TEST_F(Lead, BacksUpItsOwnLongChildIfItCrawlsAndStopsItWithItsFork) {
  Fork(1);
  Await(0, 1);
  const AttemptId own = Take<StartAttempt>().at(0).id;
  Pass(10s);
  EXPECT_THAT(PullFor(kWorker), IsEmpty());
  scheduler_.OnCrawling(own);
  EXPECT_THAT(PullFor(kWorker), ElementsAre(0));
  EXPECT_THAT(PullFor(kOtherWorker), IsEmpty());
  EXPECT_THAT(Take<StopAttempt>(), IsEmpty());
  scheduler_.Abandon(root_, 0);
  EXPECT_EQ(Take<StopAttempt>().at(0).serial, own.serial);
}

TEST_F(Lead, LendsNoMoreChildrenAtOnceThanItHasRoomForTheResultsOf) {
  Fork(1'000'000);
  std::size_t lent = 0;
  for (std::uint32_t node = 1; node <= 1000; ++node) {
    Take<Send>();
    scheduler_.OnMessage(NodeId{node}, {kRun, kEpoch, Pull{200}});
    const Message reply = Take<Send>().at(0).message;
    if (const auto* lease = std::get_if<Lease>(&reply.body)) lent += lease->children.size();
  }
  EXPECT_GT(lent, 10'000);
  EXPECT_LT(lent * 512, Options().result_bytes);
}

// As when the last lead's root had lent it to this node. The attempt here may be waiting for the borrower's children.
TEST_F(Lead, TellsTheBorrowerOfAChildThatItIsCriticalThoughAnotherAttemptRunsHere) {
  Fork(1);
  ASSERT_THAT(PullFor(kWorker), ElementsAre(0));
  Await(0, 1);
  scheduler_.OnMessage(kOtherWorker, {kRun, kEpoch, Lease{fork_, {{0}}}});
  ASSERT_EQ(Take<StartAttempt>().size(), 1);
  Take<Send>();
  scheduler_.OnMessage(kWorker, {kRun, kEpoch, Report{.holding = {fork_->ChildId(0)}}});
  EXPECT_THAT(std::get<Receipt>(Take<Send>().at(0).message.body).critical, ElementsAre(fork_->ChildId(0)));
}

class CrawlingLead : public Lead {
 protected:
  // Returns whether it has given up the root.
  bool Crawl(Duration time) {
    for (const Time end = now_ + time; now_ < end; Pass(250ms)) scheduler_.OnCrawling(root_);
    return std::ranges::any_of(Take<RootEnded>(), [](const RootEnded& ended) {
      return std::get<Error>(ended.ending).code == ErrorCode::kRootCrawls;
    });
  }
};

TEST_F(CrawlingLead, GivesUpItsRootOnceItHasLostAsMuchTimeAsThatCouldCost) {
  scheduler_.SetPeers({kWorker});
  Pass(100s);
  EXPECT_FALSE(Crawl(70s));
  EXPECT_TRUE(Crawl(30s));
}

TEST_F(CrawlingLead, KeepsItsRootIfItIsAlone) { EXPECT_FALSE(Crawl(100s)); }

TEST_F(CrawlingLead, IsNotJudgedByARootThatHasSinceBegunToWait) {
  scheduler_.SetPeers({kWorker});
  Fork(1);
  Await(0, 1);
  Take<StartAttempt>();
  EXPECT_FALSE(Crawl(60s));
  EXPECT_THAT(PullFor(kWorker), IsEmpty());
}

TEST_F(Lead, StartsARunThatStandsStillAgainAndInTheEndSaysWhatItWaitedFor) {
  for (std::uint32_t stalls = 1; stalls <= 3; ++stalls) {
    scheduler_.SetFetching(root_, true);
    Pass(80s);
    ASSERT_THAT(Take<StopAttempt>(), IsEmpty());
    Pass(20s);
    root_ = Take<StartAttempt>().at(0).id;
    ASSERT_EQ(Take<StopAttempt>().size(), 1);
    scheduler_.OnMessage(kWorker, {kRun, kEpoch, Pulse{}});
    EXPECT_EQ(std::get<Roster>(Take<Send>().back().message.body).stalls, stalls);
  }
  scheduler_.SetFetching(root_, true);
  Pass(100s);
  const Error error = RootError();
  EXPECT_EQ(error.kind, ErrorKind::kAbort);
  EXPECT_THAT(error.message, HasSubstr("it has stood still for 90 s, waiting for task 0, which n0 has had for"));
}

TEST_F(Lead, WaitsWithoutEndForALongTaskAnywhereAndForItsClient) {
  Pass(200s);
  scheduler_.BeginAwaitingClient(root_);
  Pass(200s);
  scheduler_.SetFetching(root_, false);
  Fork(1);
  PullFor(kWorker);
  Await(0, 1);
  const auto report_for = [&](Duration time, bool is_moving) {
    for (Duration passed{}; passed < time; passed += 500ms) {
      Pass(500ms);
      const Report report{.holding = {fork_->ChildId(0)}, .still = is_moving ? 0s : passed};
      scheduler_.OnMessage(kWorker, {kRun, kEpoch, report});
    }
  };
  report_for(200s, /*is_moving=*/true);
  EXPECT_THAT(Take<Stalled>(), IsEmpty());
  report_for(100s, /*is_moving=*/false);
  EXPECT_EQ(Take<Stalled>().size(), 1);
}

TEST_F(Lead, StopsItsAttemptsForAnotherLeadWhoseRunHasStoodStill) {
  constexpr RunId kOther{8};
  scheduler_.SetFetching(root_, true);
  scheduler_.OnMessage(kWorker, {kOther, kEpoch, Invite{{kOther, kEpoch, kWorker}}});
  scheduler_.OnMessage(kWorker, {kOther, kEpoch, Lease{std::make_shared<const ForkSpec>(TaskId::Root(), 0, 1), {{0}}}});
  ASSERT_EQ(Take<StartAttempt>().size(), 1);
  scheduler_.OnMessage(kWorker, {kOther, kEpoch, Roster{.stalls = 1}});
  EXPECT_THAT(Take<StopAttempt>(), IsEmpty());
  scheduler_.OnMessage(kWorker, {kOther, kEpoch, Roster{.stalls = 2}});
  EXPECT_EQ(Take<StopAttempt>().size(), 1);
}

TEST_F(Lead, DoesNotKeepChildrenForAHomeThatHasDied) {
  scheduler_.SetPeers({kWorker, kOtherWorker});
  Fork(2);
  for (std::uint32_t index = 0; index < 2; ++index) {
    Finished finished{fork_->ChildId(index), 0, FingerprintOf(Encode(fork_)), {}, AnswerOf("done"), /*took=*/50ms};
    finished.data.bytes = 100 << 20;
    scheduler_.OnMessage(kWorker, {kRun, kEpoch, Report{{finished}, 1}});
  }
  ASSERT_EQ(Await(0, 2).size(), 2);
  scheduler_.Fork(root_, std::make_shared<const ForkSpec>(TaskId::Root(), 2, 2));
  scheduler_.Await(root_, {2, 0, 2});
  ASSERT_THAT(Take<StartAttempt>(), IsEmpty());
  scheduler_.OnLoss(kWorker);
  Pass(110ms);
  EXPECT_EQ(Take<StartAttempt>().size(), 1);
}

TEST_F(Lead, EndsARunThatItsNodeAborts) {
  Fork(1);
  scheduler_.Abort(kRun, "too much memory");
  Pass(10ms);
  EXPECT_EQ(RootError().message, "too much memory");
}

TEST_F(Lead, IgnoresAnEarlierEpochAndSaysSo) {
  Fork(1);
  ReportFrom(kWorker, 0, AnswerOf("stale"), Epoch{2});
  EXPECT_TRUE(std::holds_alternative<NewEpoch>(Take<Send>().at(0).message.body));
  EXPECT_THAT(Await(0, 1), IsEmpty());
}

TEST_F(Lead, IsFencedByALaterEpoch) {
  scheduler_.OnMessage(kWorker, {kRun, Epoch{4}, NewEpoch{{kRun, Epoch{4}, kWorker}}});
  EXPECT_EQ(RootError().kind, ErrorKind::kCancelled);
  EXPECT_EQ(Take<StopAttempt>().at(0).serial, root_.serial);
  EXPECT_FALSE(scheduler_.Lead({.run = kRun, .epoch = kEpoch}));
  scheduler_.EndRun(kRun, kEpoch);
  EXPECT_THAT(Take<ForgetRun>(), IsEmpty());
}

TEST_F(Lead, ForgetsAnInvitationThatItHadNoSlotForUnlessThatIsRenewed) {
  constexpr RunId kOther{8};
  for (int renewals = 0; renewals < 5; ++renewals) {
    scheduler_.OnMessage(kWorker, {kOther, kEpoch, Invite{{kOther, kEpoch, kWorker}}});
    Pass(3s);
    EXPECT_TRUE(scheduler_.ticket(kOther));
  }
  Pass(5s);
  EXPECT_FALSE(scheduler_.ticket(kOther));
}

TEST_F(Lead, TellsTheLeadOfAnotherRunThatItHasBeenReplaced) {
  constexpr RunId kOther{8};
  constexpr NodeId kNext{2};
  const Epoch later{std::to_underlying(kEpoch) + 1};
  scheduler_.OnMessage(kWorker, {kOther, kEpoch, Invite{{kOther, kEpoch, kWorker}}});
  Take<Send>();
  scheduler_.OnMessage(kNext, {kOther, later, NewEpoch{{kOther, later, kNext}}});
  EXPECT_TRUE(std::ranges::any_of(Take<Send>(), [](const Send& send) {
    return send.to == kWorker && std::holds_alternative<NewEpoch>(send.message.body);
  }));
}

}  // namespace
}  // namespace tine::schedule
