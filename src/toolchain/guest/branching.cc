#include "toolchain/guest/branching.h"

#include <cstdlib>

#include "tine/tine.h"
#include "toolchain/guest/arguments.h"
#include "toolchain/guest/boot_inputs.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/reseeding.h"
#include "toolchain/guest/simulated_time.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

using enum abi::Test::Role;
static_assert(abi::kNoLimit == kNever);

constinit bool boot_was_random = false;

void Branch();

PrivateString ClockName() {
  abi::Test test;
  const PrivateVector<char> name = TakeAnswer(CallNode(Call::kDescribeTest, test));
  return {name.begin(), name.end()};
}

void WatchThisTest() {
  WatchTime({.max_time = ThisTest().max_time, .branch_time = ThisTest().branch_time, .branch = Branch}, ClockName());
}

[[noreturn]] void Refuse(const PrivateString& why, const char* remedy) { FailTask("refused: " + why + "\n" + remedy); }

void Branch() {
  if (!task.is_root()) FailTask("a child of the boot reached branch_at; fork only after the tests have begun");
  const RandomnessUsed used = TakeRandomnessUsed();
  boot_was_random = used.drew || used.fixed_engine;
  const PrivateString clock = ClockName();
  ForkTests();

  std::optional<PrivateString> difference = DescribeDifferentInput();
  if (!difference) difference = TakeOwnArguments(ThisTest().seed);
  if (difference) Refuse(*difference, "branch earlier, or put this test in a list without branch_at");
  if (ClockName() != clock) Refuse("its clock is not the boot's", "with branch_at, name the clock only at the top");
  if (used.seeded_engine) {
    Refuse("its random numbers cannot be made to differ, since an engine of <random> was seeded before the branch",
           "seed it after the branch, or leave out branch_at");
  }
  Reseed(ThisTest().seed);
  ReseedCLibrary(ThisTest().seed);
  NoteRandomnessFromNow();
  WatchThisTest();
}

}  // namespace

void BeforeSimulating() {
  if (ThisTest().role == kNone) return;
  if (ThisTest().role == kBoot) {
    NoteArgumentsFromNow();
    NoteRandomnessFromNow();
  }
  WatchThisTest();
}

void BeforePassing() {
  CheckTimeAdvanced();
  if (ThisTest().role == kBoot) {
    FailTask(ThisTest().branch_time == kNever
                 ? "the program ended without calling tine_branch(), so branch_at was never reached"
                 : "the program ended at time " + NumberText(LastTimeSeen()) +
                       ", with no evaluation after branch_at (" + NumberText(ThisTest().branch_time) + ")");
  }
  if (boot_was_random && ThisTest().has_other_seeds != 0 && !TakeRandomnessUsed().drew && !HasReadOwnSeed()) {
    Refuse("its seeds all ran alike, since every random number was drawn before the branch",
           "branch before the numbers that should differ, or give the test one seed");
  }
}

}  // namespace tine::guest

// Weak, since a bench may have an empty one for its plain build.
extern "C" [[gnu::weak]] void tine_branch() {
  using tine::guest::ThisTest;
  if (ThisTest().role == tine::guest::kBoot && ThisTest().branch_time == tine::guest::kNever) tine::guest::Branch();
}
