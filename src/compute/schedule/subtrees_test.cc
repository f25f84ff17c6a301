// Which child of a tree of forks a free slot takes.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "compute/schedule/scheduler.h"

namespace tine::schedule {
namespace {

using ::testing::ElementsAre;

// A node of two slots, on which 0.0.0 and 0.1 are running. The children of 0.0.0 are the deepest that are pending.
class TwoSlots {
 public:
  explicit TwoSlots(std::uint64_t task_bytes)
      : scheduler_({.slots = 2, .task_bytes = task_bytes, .has_blob = [](RunId, const Hash&) { return false; }}) {
    EXPECT_TRUE(scheduler_.Lead({.run = RunId{1}, .epoch = Epoch{1}}));
    scheduler_.StartRoot(RunId{1}, Epoch{1});
    Started();
    Fork("0", 3);
    Await("0");
    Fork("0.0", 1);
    Await("0.0");
    Fork("0.0.0", 2);
  }

  void Fork(const std::string& task, std::uint32_t times) {
    const AttemptId id = attempts_.at(task);
    for (std::uint32_t child = 0; child < times; ++child) {
      scheduler_.Fork(id, std::make_shared<const ForkSpec>(id.task, child, 1));
    }
    Started();
  }

  // These return the tasks that start then.
  std::vector<std::string> Await(const std::string& task, std::uint32_t child = 0) {
    scheduler_.Await(attempts_.at(task), {.first_child = child, .index = 0, .end = 1});
    return Started();
  }
  std::vector<std::string> Finish(const std::string& task) {
    const Answer answer{.bytes = std::make_shared<const Bytes>(), .fingerprint = FingerprintOf(ByteView())};
    scheduler_.Finish(attempts_.at(task), answer, {});
    return Started();
  }

 private:
  std::vector<std::string> Started() {
    std::vector<Effect> effects;
    scheduler_.TakeEffects(effects);
    std::vector<std::string> tasks;
    for (const Effect& effect : effects) {
      if (const auto* start = std::get_if<StartAttempt>(&effect)) {
        attempts_[tasks.emplace_back(start->id.task.ToString())] = start->id;
      }
    }
    return tasks;
  }

  Scheduler scheduler_;
  std::map<std::string, AttemptId> attempts_;
};

constexpr std::uint64_t kPlenty = 1 << 30;

TEST(Subtrees, AWaitingParentsSlotGoesToTheChildThatItAwaits) {
  TwoSlots node(kPlenty);
  node.Fork("0.1", 2);
  EXPECT_THAT(node.Await("0.1", 1), ElementsAre("0.1.1"));
}

TEST(Subtrees, ASlotThatHasEndedItsSubtreeTakesTheLargestThatIsLeft) {
  EXPECT_THAT(TwoSlots(kPlenty).Finish("0.1"), ElementsAre("0.2"));
}

TEST(Subtrees, WithLittleMemoryEverySlotGoesDeepFirst) {
  EXPECT_THAT(TwoSlots(48 << 20).Finish("0.1"), ElementsAre("0.0.0.0"));
}

}  // namespace
}  // namespace tine::schedule
