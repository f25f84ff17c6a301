#include "execute/task/children.h"

#include <gtest/gtest.h>

#include <random>

#include "abi/ticks.h"
#include "data/workspace/patch_writer.h"
#include "execute/program/testing/specimen.h"
#include "execute/task/attempt.h"

namespace tine {
namespace {

using Shared = std::shared_ptr<const TaskResult>;

constexpr std::uint32_t kChildren = 700;
constexpr std::uint32_t kLongest = 17;  // As a rule, the others arrive before it.

constexpr Address BlockAt(std::uint64_t number) { return abi::kHeap.begin + number * kBlockBytes; }
// The integers take up most of a block, in the rest of which children store.
constexpr abi::Range kIntegers{BlockAt(0), BlockAt(0) + 40'000};
constexpr abi::Range kFloat{BlockAt(1), BlockAt(1) + 8};
constexpr Address kBesideIntegers = kIntegers.end;
constexpr Address kParents = BlockAt(2);
constexpr Address kOthers = BlockAt(2) + 8;  // Written by the child of another fork.
constexpr Address kScattered = BlockAt(3);   // It has so many edits that its recipe has to be shortened.
constexpr Address kShares = BlockAt(4) + 1000;
constexpr std::uint64_t kShareBytes = 3000;
constexpr Address kWholeBlocks = BlockAt(40);
constexpr Address kEnd = kWholeBlocks + (kChildren / 100) * kBlockBytes;

enum class Trouble : std::uint8_t {
  kNone,
  kSameBytes,
  kParentsBytes,
  kOtherForksBytes,
  kStoreInReducedPlace,  // By the other fork's child.
  kSameFile,
  kFileInAFile,
  kConflictInside,
  kLateForksBytes,  // Found only when the other fork is joined, afterwards.
  kCount,
};

// Gives one task its children's results. With a seed, it does so in any way that a host may; otherwise one by one.
class Host : public TaskHost, private TaskLog {
 public:
  explicit Host(std::optional<std::uint32_t> seed) : in_order_(!seed), random_(seed.value_or(0)) {}

  std::map<std::uint32_t, std::deque<Shared>> results;  // For each child, one more than it will be granted heap.
  std::vector<TaskEvent> events;
  Transcript published;
  std::uint32_t skipped = 0;

  Result<Siblings> Await(const Join& join) override {
    const std::uint32_t first = join.ahead.first.value_or(join.index + 1 + random_() % 20);
    const bool waits = join.index == kLongest ? random_() % 16 != 0 : random_() % 2 == 0;
    if (!in_order_ && waits && first < join.ahead.end) {
      Siblings shown{first, Following(join.first_child, first, join.ahead.end, random_() % 256)};
      if (!shown.results.empty() && shown.results.back()->outcome == Outcome::kNeedsHeap) shown.results.pop_back();
      return shown;
    }
    const std::uint32_t most = in_order_ ? 1 : 1 + random_() % 12;
    Siblings next{join.index, Following(join.first_child, join.index, join.end, most)};
    for (std::uint32_t i = 0; i < next.results.size(); ++i) HandOver(join.first_child + join.index + i);
    return next;
  }
  void Skip(const Join& join) override {
    for (std::uint32_t index = join.index; index < join.end; ++index, ++skipped) HandOver(join.first_child + index);
  }
  Result<> Witness(TaskEvent event) override { return events.push_back(std::move(event)), Result<>(); }
  void Publish(Transcript addition) override {
    std::ranges::move(addition.text, std::back_inserter(published.text));
    std::ranges::move(addition.steps, std::back_inserter(published.steps));
  }

  Result<Blob> Get(const Ref& /*ref*/) override { return Fail(ErrorKind::kNotFound, "no such blob"); }
  Result<> Fork(std::shared_ptr<const ForkSpec> /*fork*/) override { return {}; }
  Result<> Grant(std::uint32_t /*first_child*/, std::uint32_t /*index*/, Range /*grant*/) override { return {}; }
  void Abandon(std::uint32_t /*first_child*/) override {}
  TaskLog& log() override { return *this; }

 private:
  std::vector<Shared> Following(std::uint32_t first_child, std::uint32_t index, std::uint32_t end, std::uint32_t most) {
    std::vector<Shared> following;
    while (index < end && following.size() < most) {
      following.push_back(results.at(first_child + index++).at(0));
      if (following.back()->outcome == Outcome::kNeedsHeap) break;
    }
    return following;
  }
  void HandOver(std::uint32_t child) {
    ASSERT_FALSE(results.at(child).empty());
    results.at(child).pop_front();
  }

  Result<std::chrono::nanoseconds> Now() override { return {}; }
  Result<std::optional<Bytes>> ReadLive(const std::string& /*name*/, std::uint64_t /*offset*/,
                                        std::uint64_t /*size*/) override {
    return {};
  }
  Result<Bytes> ReadStdin(std::uint64_t /*size*/) override { return {}; }
  Result<std::uint64_t> PollStdin(std::chrono::nanoseconds /*patience*/) override { return {}; }
  Result<std::uint64_t> PollTimer(const std::function<std::uint64_t()>& /*decide*/) override { return {}; }
  Result<std::optional<TimeoutMark>> NextTimeout(const DecideTimeout& /*decide*/) override { return std::nullopt; }
  Result<> Commit() override { return {}; }

  bool in_order_;
  std::mt19937 random_;
};

// A task that forks kChildren, and perhaps one more, and joins them. All that happens follows from `story`.
class Parent {
 public:
  Parent(Stage& stage, Host& host, std::uint32_t story)
      : stage_(stage), host_(host), random_(story), trouble_(Trouble(story % std::to_underlying(Trouble::kCount))) {}

  // All that can be seen of it afterwards, by name.
  std::map<std::string, Hash> Run() {
    EXPECT_TRUE(memory_.Begin(Ref()));
    Write({kShares, kShares + 100'000}, 9);
    Fork(0, kChildren, {{kIntegers}, {kFloat, abi::ReduceOp::kSum, abi::Element::kF64}});
    const bool other_first = trouble_ == Trouble::kOtherForksBytes || trouble_ == Trouble::kStoreInReducedPlace;
    const bool has_other = other_first || trouble_ == Trouble::kLateForksBytes || OneIn(4);
    if (has_other) Fork(kChildren, 1, {});
    Write({kParents, kParents + 8}, 1);
    for (const Address mapped : {kShares + 500'000, kWholeBlocks + kBlockBytes}) EXPECT_TRUE(guest_.Read<int>(mapped));
    MakeResults();

    const std::uint32_t first_call = OneIn(4) ? kChildren / 2 : kChildren;
    const bool merged = (!other_first || Join(kChildren, 0, 1)) && Join(0, 0, first_call) &&
                        Join(0, first_call, kChildren) && (!has_other || other_first || Join(kChildren, 0, 1));
    EXPECT_EQ(merged, trouble_ == Trouble::kNone);
    return Observe();
  }

 private:
  bool OneIn(std::uint32_t count) { return random_() % count == 0; }
  std::uint32_t AnyChild() { return OneIn(2) ? kLongest - 2 + random_() % 5 : random_() % kChildren; }

  void Write(Range range, std::uint8_t value) { EXPECT_TRUE(guest_.Write(range.begin, Bytes(range.size(), value))); }

  void Fork(std::uint32_t first_child, std::uint32_t count, std::vector<Reducer> reducers) {
    EXPECT_TRUE(children_.Fork(
        {.parent = task_.id(), .first_child = first_child, .count = count, .reducers = std::move(reducers)}));
  }

  void Store(std::vector<Edit>& edits, const RangeSet& places) {
    Block contents;
    contents.fill(1 + random_() % 63);
    places.ForEachBlock([&](BlockIndex block, const Mask& mask) {
      edits.insert(std::ranges::upper_bound(edits, block, {}, &Edit::block),
                   Edit::Of(block, mask, contents, stage_.blobs).value());
    });
  }

  // In blocks that the later children edit.
  void Patch(TaskResult& result, std::initializer_list<Address> places) {
    PatchWriter writer;
    for (const Address at : places) writer.Add(at, Bytes{7});
    result.patches = std::move(writer).Finish(stage_.blobs).value();
  }

  TaskResult OrdinaryResult(std::uint32_t index) {
    const TaskId id = task_.id().Child(index);
    TaskResult result;
    if (OneIn(9)) result.message = {static_cast<std::uint8_t>(index)};
    if (OneIn(9)) result.transcript = {{{id, abi::Stream::kStdout, {Bytes(3, 'a')}}}, {{id.Child(0)}}};
    if (OneIn(9)) result.files[fmt::format("file{}", index)] = {id};
    const Address share = kShares + index * kShareBytes;
    Store(result.edits, {{{share, share + kShareBytes}}});
    Store(result.edits, {{{kBesideIntegers + index, kBesideIntegers + index + 1}}});
    for (Address at = kScattered + 20 * index, end = at + 20; at < end; at += 2) Store(result.edits, {{{at, at + 1}}});
    if (index % 100 == 50) Store(result.edits, {{RangeOf(BlockOf(kWholeBlocks) + index / 100)}});
    if (index == 0) Patch(result, {kBesideIntegers + kChildren + index, kShares - 1 - index});
    Store(result.contributions.floating, {{kFloat}});
    if (index > kLongest && OneIn(50)) Store(result.contributions.integer, {{kIntegers}});
    return result;
  }

  void MakeTrouble(std::vector<TaskResult>& results, std::uint32_t one, std::uint32_t another) {
    const auto store = [&](std::uint32_t index, Address at) { Store(results[index].edits, {{{at, at + 4}}}); };
    const auto make = [&](std::uint32_t index, const char* name) {
      results[index].files[name] = {task_.id().Child(index)};
    };
    using enum Trouble;
    if (trouble_ == kSameBytes) store(one, kShares + another * kShareBytes + 8);
    if (trouble_ == kParentsBytes) store(one, kParents);
    if (trouble_ == kOtherForksBytes || trouble_ == kLateForksBytes) store(one, kOthers);
    if (trouble_ == kSameFile || trouble_ == kFileInAFile) make(one, "same");
    if (trouble_ == kSameFile || trouble_ == kFileInAFile) make(another, trouble_ == kSameFile ? "same" : "same/inner");
    if (trouble_ == kConflictInside) results[one] = {.outcome = Outcome::kConflict, .conflict = Conflict{.address = 5}};
    store(kChildren, trouble_ == kStoreInReducedPlace ? kIntegers.begin : kOthers);
  }

  void MakeResults() {
    std::vector<TaskResult> results(kChildren + 1);
    const std::uint32_t one = AnyChild();
    std::uint32_t another = one;
    while (another == one) another = AnyChild();
    const std::uint32_t first_to_succeed = OneIn(2) ? 0 : 2 * kLongest;
    for (std::uint32_t index = 0; index < kChildren; ++index) {
      const bool fails = (index < first_to_succeed || OneIn(40)) && index != one && index != another;
      results[index] = fails ? TaskResult{.outcome = Outcome::kFailed, .reason = "no"} : OrdinaryResult(index);
    }
    MakeTrouble(results, one, another);
    for (std::uint32_t left = random_() % 3; left > 0; --left) {
      host_.results[AnyChild()].push_back(std::make_shared<const TaskResult>(Outcome::kNeedsHeap));
    }
    for (std::uint32_t index = 0; index <= kChildren; ++index) {
      host_.results[index].push_back(std::make_shared<const TaskResult>(std::move(results[index])));
    }
  }

  // As the guest runtime does it. Returns false at a conflict.
  bool Join(std::uint32_t first_child, std::uint32_t index, std::uint32_t end) {
    for (bool granting = false; index < end; granting = true) {
      const Children::Joined joined = children_.Join({first_child, end - index, granting}).value();
      Append(answers_, Encode(joined.reports, joined.conflict, Memory()));
      if (joined.conflict) return false;
      while (index < end && host_.results.at(first_child + index).empty()) ++index;
    }
    return true;
  }

  Hash Memory() { return HashBytes(AsBytes(guest_.ReadText({abi::kHeap.begin, kEnd - abi::kHeap.begin}).value())); }

  std::map<std::string, Hash> Observe() {
    EXPECT_TRUE(memory_.Pause());
    TaskResult result;
    EXPECT_TRUE(std::move(files_).Finish(result));
    result.transcript = std::move(transcriber_).Finish();
    const Ref snapshot = memory_.workspace().TakeSnapshot().value();
    if (task_.fork) EXPECT_TRUE(memory_.Finish({}, result));
    return {{"answers", HashBytes(answers_)},
            {"events", HashValues("", host_.events)},
            {"published", HashValues("", host_.published)},
            {"result", HashValues("", result)},
            {"digest", memory_.digest()},
            {"snapshot", snapshot.hash}};
  }

  TaskSpec ChooseTask() {
    TaskSpec task;
    const ForkSpec fork{.parent = TaskId::Root(), .count = 1, .keep = {{{abi::kHeap.begin, kEnd}}}};
    if (OneIn(3)) task.fork = std::make_shared<const ForkSpec>(fork);
    stage_.blobs.Begin(task.id(), host_);
    return task;
  }

  Stage& stage_;
  Host& host_;
  std::mt19937 random_;
  const Trouble trouble_;
  const TaskSpec task_ = ChooseTask();
  GuestMemory guest_{stage_.pager, stage_.map};
  TaskMemory memory_{task_, Ref(), stage_.trees, stage_.blobs, stage_.pager, host_};
  OutFiles files_{task_.fork.get(), stage_.blobs};
  Transcriber transcriber_{stage_.blobs, host_};
  Children children_{memory_, stage_.blobs, files_, transcriber_, stage_.map, host_};
  Bytes answers_;
};

// A root that has forked kChildren, each of whose grandchildren have forked this often.
struct Ancestor {
  Ancestor(std::optional<std::uint32_t> order, std::uint32_t nested_forks) : host(order) {
    stage.blobs.Begin(root.id(), host);
    memory.emplace(root, Ref(), stage.trees, stage.blobs, stage.pager, host);
    children.emplace(*memory, stage.blobs, files, transcriber, stage.map, host);
    EXPECT_TRUE(memory->Begin(Ref()));
    EXPECT_TRUE(children->Fork({.parent = root.id(), .count = kChildren}));
    for (std::uint32_t index = 0; index < kChildren; ++index) {
      TaskResult result;
      for (std::uint32_t i = 0; i < nested_forks; ++i) {
        TaskId twig = root.id().Child(index).Child(i);
        while (twig.depth() <= abi::kUsualForkDepth) twig = twig.Child(0);
        result.transcript.steps.insert(result.transcript.steps.end(), {{twig.Child(0)}, {twig}});
      }
      host.results[index].push_back(std::make_shared<const TaskResult>(std::move(result)));
    }
  }

  Cache cache{1 << 30, testing::TempDir()};
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  const RunContext context{.program = Specimen(), .cache = *run};
  Stage stage{context, AddressMap::Create(*context.program, context.job).value(),
              Sandbox::Start(context.program, run->arena(), WritableBlocks::ScratchBytes(cache.budget()), 0).value()};
  Host host;
  const TaskSpec root;
  OutFiles files{nullptr, stage.blobs};
  Transcriber transcriber{stage.blobs, host};
  std::optional<TaskMemory> memory;
  std::optional<Children> children;
};

TEST(Children, ARecursionOfForksStopsAtTheSameJoinInAnyOrder) {
  constexpr std::uint32_t kEach = 8, kJoined = kChildren - 20;
  for (std::uint32_t order = 0; order < 10; ++order) {
    Ancestor ancestor(order, kEach);
    ancestor.children->nested_forks().set_max_ticks(128 * (kEach * kJoined - 1));
    ASSERT_TRUE(ancestor.children->Join({.count = kChildren}));
    EXPECT_TRUE(ancestor.children->nested_forks().are_too_many());
    EXPECT_EQ(ancestor.host.published.steps.size(), kJoined * (2 * kEach + 1));
  }
}

TEST(Children, AJoinFailsIfItsForkHasChangedInMemory) {
  Ancestor ancestor(std::nullopt, 0);
  for (const TaskEvent& event : ancestor.host.events) {
    if (const auto* forked = std::get_if<event::Forked>(&event)) const_cast<ForkSpec&>(*forked->fork).argument ^= 1;
  }
  EXPECT_FALSE(ancestor.children->Join({.count = 1}));
}

TEST(Children, TheStepOfAJoinThatConflictsSaysSoWhenItIsPublished) {
  Ancestor ancestor(std::nullopt, 0);
  for (const std::uint32_t child : {0, 1}) {
    const TaskResult result{.files = {{"same", {TaskId::Root().Child(child)}}}};
    ancestor.host.results[child] = {std::make_shared<const TaskResult>(result)};
  }
  ASSERT_TRUE(ancestor.children->Join({.count = 2}));
  const std::vector<Step>& steps = ancestor.host.published.steps;
  ASSERT_EQ(steps.size(), 2);
  EXPECT_EQ(steps[0].WhyNotPassed(), std::nullopt);
  EXPECT_EQ(steps[1].WhyNotPassed(), "conflict: two tasks made /out/same");
}

TEST(Children, NothingDependsOnTheOrderInWhichTheyEnd) {
  Cache cache(1 << 30, testing::TempDir());
  const std::unique_ptr<RunCache> run = cache.OpenRun().value();
  const RunContext context{.program = Specimen(), .cache = *run};
  Stage stage(
      context, AddressMap::Create(*context.program, context.job).value(),
      Sandbox::Start(context.program, run->arena(), WritableBlocks::ScratchBytes(cache.budget()), /*private_bytes=*/0)
          .value());
  std::uint32_t joined_ahead = 0;
  for (std::uint32_t story = 0; story < 36; ++story) {
    Host in_order(std::nullopt);
    const auto expected = Parent(stage, in_order, story).Run();
    for (std::uint32_t order = 0; order < 4; ++order) {
      Host host(story * 100 + order);
      for (const auto& [name, hash] : Parent(stage, host, story).Run()) {
        ASSERT_TRUE(hash == expected.at(name)) << name << " differs in story " << story << ", order " << order;
      }
      joined_ahead += host.skipped;
    }
  }
  EXPECT_GT(joined_ahead, 15 * kChildren);
}

}  // namespace
}  // namespace tine
