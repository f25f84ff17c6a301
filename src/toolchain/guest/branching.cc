#include "toolchain/guest/branching.h"

#include <cstdlib>

#include "tine/tine.h"
#include "toolchain/guest/arguments.h"
#include "toolchain/guest/boot_inputs.h"
#include "toolchain/guest/counted_errors.h"
#include "toolchain/guest/environment.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/copy_on_write.h"
#include "toolchain/guest/linux/missed_files.h"
#include "toolchain/guest/linux/passed_names.h"
#include "toolchain/guest/linux/timers.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/reseeding.h"
#include "toolchain/guest/simulated_time.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

using enum abi::Test::Role;
static_assert(abi::kNoLimit == kNever);

constexpr std::string_view kSeedsRanAlike =
    "its seeds all ran alike, since none reached the bench; put {seed} in an argument or variable that it reads, as in "
    "args = [\"+verilator+seed+{seed}\"]";

constinit RandomnessUsed in_boot;

void Branch();

PrivateString ClockName() {
  abi::Test test;
  const PrivateVector<char> name = TakeAnswer(CallNode(Call::kDescribeTest, test));
  return {name.begin(), name.end()};
}

void WatchThisTest() {
  if (ThisTest().has_other_seeds != 0) {
    ReportReadArguments();
    ReportUnseenReadsOfVariables();
  }
  WatchTime({.max_time = ThisTest().max_time, .branch_time = ThisTest().branch_time, .branch = Branch}, ClockName());
}

[[noreturn]] void Refuse(const PrivateString& why, const char* remedy) { FailTask("refused: " + why + "\n" + remedy); }

// Nothing can follow a number from the boot to where it is kept, as in an LFSR or a configuration. So the boot must
// have drawn only those that this test would have drawn alone.
void CheckBootsNumbersAreShared() {
  if (in_boot.seeded_engine) {
    Refuse("its random numbers cannot be made to differ, since an engine of <random> was seeded before the branch",
           "seed it after the branch, or leave out branch_at");
  }
  if (const auto seed = FindOwnVerilatorSeed(); seed && in_boot.used_verilators_seed) {
    Refuse("its argument " + *seed +
               " comes too late, since Verilator drew a number or an initial value before the branch",
           "branch earlier; or, if all tests may share those, write a fixed +verilator+seed+1: later numbers still "
           "differ");
  }
  if (in_boot.drew_entropy && ThisTest().has_other_seeds != 0) {
    Refuse("its seeds would share a number that the boot drew from std::random_device or its like",
           "draw it after the branch, or leave out branch_at");
  }
}

bool BootHadItsSeed() { return in_boot.used_verilators_seed || BootAskedForVerilatorsSeed(); }

// After a boot that drew, a seed counts only if it reached a generator.
bool HaveSeedsRunAlike(const RandomnessUsed& in_test) {
  return (in_boot.drew || in_boot.fixed_engine) && !in_test.drew &&
         !(in_test.seeded_engine && (in_test.read_seed || in_test.may_have_read_seed));
}

void Branch() {
  if (!task.is_root()) FailTask("a child of the boot reached branch_at; fork only after the tests have begun");
  in_boot = TakeRandomnessUsed();
  const PrivateString clock = ClockName();
  PauseTimers();
  ForkTests();

  TakePassedNames(/*is_boot=*/false);
  ReseedTest();
  std::optional<PrivateString> difference = DescribeDifferentInput();
  if (!difference) difference = TakeOwnEnvironment();
  if (ThisTest().has_other_seeds != 0) WatchSeed(/*follows_boot=*/true);  // Before Verilator is given it.
  if (!difference) difference = TakeOwnArguments();
  if (difference) Refuse(*difference, "branch earlier, or put this test in a list without branch_at");
  if (ClockName() != clock) Refuse("its clock is not the boot's", "with branch_at, name the clock only at the top");
  CheckBootsNumbersAreShared();
  CopyJudgedOfBoot();
  if (ThisTest().has_other_seeds != 0 && (in_boot.drew || BootHadItsSeed())) MixLaterSeeds();
  WatchThisTest();
  ResumeTimers();
}

}  // namespace

void BeforeSimulating() {
  if (ThisTest().role == kNone) return;
  TakePassedNames(/*is_boot=*/ThisTest().role == kBoot);
  if (ThisTest().role == kBoot) {
    NoteArgumentsFromNow();
    NoteRandomnessFromNow();
  } else if (ThisTest().has_other_seeds != 0) {
    WatchSeed(/*follows_boot=*/false);
  }
  WatchThisTest();
}

void BeforePassing() {
  if (ThisTest().role == kTest) PassNamesOn();
  ReportLookedFor();
  CheckNoErrorWasCounted();
  CheckTimeAdvanced();
  if (ThisTest().role == kBoot) {
    FailTask(ThisTest().branch_time == kNever
                 ? "the program ended without calling tine_branch(), so branch_at was never reached"
                 : "the program ended at time " + NumberText(LastTimeSeen()) +
                       ", with no evaluation after branch_at (" + NumberText(ThisTest().branch_time) + ")");
  }
  if (ThisTest().has_other_seeds == 0) return;
  const RandomnessUsed in_test = TakeRandomnessUsed();
  if (in_test.gave_unknown_seed && BootHadItsSeed()) {
    Refuse(
        "it gave srand, an engine of <random> or their like a seed that may be the boot's, and the same in all tests",
        "pass the test's own seed, a number just drawn, or a literal at the call itself; or branch earlier");
  }
  if (HaveSeedsRunAlike(in_test)) {
    Refuse("its seeds all ran alike, since none reached a generator that drew a number after the branch",
           "branch before the numbers that should differ, or give the test one seed");
  }
  if (HasSeedArrived(in_test)) return;
  if (IsOnlyRepeated(in_test)) {
    Warn(in_test.gave_verilator_its_seed
             ? "its seeds only repeat one and the same run, since it drew no number from Verilator"
             : "its seeds only repeat one and the same run, since no argument or variable has {seed}",
         abi::Warn::Kind::kRepeat);
  } else if (in_test.missed_seed) {
    FailTask(PrivateString(kSeedsRanAlike).append("\nit asked for +").append(MissedPlusarg()) +
             ", which none of its arguments has");
  } else {
    FailTask(
        PrivateString(kSeedsRanAlike) +
        "\nVerilator's seed must be given to the model's own context, by commandArgs, and it does not seed rand or "
        "<random>; a test that needs no seed needs no seeds");
  }
}

void BeforeStopping() {
  if (!task.is_root() || IsFailing() || ThisTest().role != kTest) return;
  PassNamesOn();
  if (ThisTest().has_other_seeds == 0) return;
  const RandomnessUsed in_test = TakeRandomnessUsed();
  if ((in_test.gave_unknown_seed && BootHadItsSeed()) || HaveSeedsRunAlike(in_test) ||
      !(HasSeedArrived(in_test) || (in_test.gave_verilator_its_seed && IsOnlyRepeated(in_test)))) {
    Warn(kSeedsRanAlike, abi::Warn::Kind::kSeeds);
  }
}

}  // namespace tine::guest

extern "C" void __tine_on_branch() {  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming)
  using tine::guest::ThisTest;
  if (ThisTest().role == tine::guest::kBoot && ThisTest().branch_time == tine::guest::kNever) tine::guest::Branch();
}

// A bench may have its own, for its plain build. The compiler's pass then puts this call in that one.
extern "C" [[gnu::weak]] void tine_branch() { __tine_on_branch(); }
