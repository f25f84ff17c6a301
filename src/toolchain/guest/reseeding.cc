#include "toolchain/guest/reseeding.h"

#include <cstdlib>
#include <cstring>
#include <optional>
#include <utility>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/simulated_time.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak]] void __tine_sees_draws();
extern "C" [[gnu::weak]] void _ZN16VerilatedContext8randSeedEi();
// A program may use the usual names for something else.
extern "C" [[gnu::weak]] void __srandom(unsigned seed);
extern "C" [[gnu::weak]] long __random();
extern "C" [[gnu::weak]] drand48_data __libc_drand48_data;

namespace tine::guest {
namespace {

// These go with the simulator's state, which a join may bring to the parent.
[[gnu::section(".tine.merged")]] constinit std::uint64_t first_user = 0;  // The identity of that task.
[[gnu::section(".tine.merged")]] constinit bool has_other_generators = false;

struct Reseeding {
  std::optional<std::uint64_t> key;
  bool mixes_all = false;
  bool is_needless_once_seeded = false;
  Lazy<PrivateSet<void*>> restarted_cycles;
};
constinit Reseeding reseeding;
constinit std::optional<RandomnessUsed> used;

// How its generators start.
struct CLibrary {
  unsigned seed = 1;
  long first_random = 0;
  std::optional<std::uint64_t> rand48;
};
constinit CLibrary c_library;

// SplitMix64's last step. It is a permutation, so uniform numbers stay uniform.
std::uint64_t Mix(std::uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58'476d'1ce4'e5b9;
  x = (x ^ x >> 27) * 0x94d0'49bb'1331'11eb;
  return x ^ x >> 31;
}

void CheckDrawsAreSeen() {
  if (_ZN16VerilatedContext8randSeedEi == nullptr || __tine_sees_draws != nullptr) return;
  FailTask(
      "a child cannot be given random numbers of its own, because this Tine did not compile Verilator's library; "
      "build verilated.cpp again, with CXX=tine-c++");
}

void NoteDraw() {
  if (first_user == 0) first_user = task.identity;
  if (used && HasEvaluated()) used->drew = true;
}

void ReseedCLibrary(std::uint64_t seed) {
  c_library.seed = static_cast<unsigned>(seed) | 0x8000'0000;  // 1 would give the boot's numbers again.
  if (__srandom != nullptr) __srandom(c_library.seed);
  if (&__libc_drand48_data == nullptr) return;
  c_library.rand48 = Mix(seed);
  std::memcpy(__libc_drand48_data.__x, &*c_library.rand48, sizeof __libc_drand48_data.__x);
}

}  // namespace

void ReseedTest() {
  Reseed(ThisTest().seed);
  reseeding.is_needless_once_seeded = !has_other_generators;
  ReseedCLibrary(ThisTest().seed);
}

void NoteRandomnessFromNow() {
  used.emplace();
  if (__random == nullptr) return;
  c_library.first_random = __random();
  __srandom(c_library.seed);
}

RandomnessUsed TakeRandomnessUsed() {
  RandomnessUsed taken = std::exchange(used, std::nullopt).value_or(RandomnessUsed());
  taken.drew |= __random != nullptr && __random() != c_library.first_random;
  // Not before reseeding, since Verilator seeds itself from this one.
  taken.drew |=
      c_library.rand48 && std::memcmp(__libc_drand48_data.__x, &*c_library.rand48, sizeof __libc_drand48_data.__x) != 0;
  return taken;
}

std::uint64_t DrawEntropy() {
  if (used) used->drew = used->drew_entropy = true;
  return CallNode(Call::kRandom);
}

void Reseed(std::uint64_t seed) {
  CheckDrawsAreSeen();
  reseeding = {.key = Mix(~seed), .mixes_all = true};
}

// A simulator that starts in this task, or has only the one generator, draws what a plain build does.
extern "C" void __tine_on_rand_seed(int seed) {
  if (task.is_root()) {
    const bool is_own = std::cmp_equal(seed, ThisTest().seed) || (seed != 0 && ThisTest().has_other_seeds == 0);
    if (reseeding.is_needless_once_seeded && is_own) reseeding = {};
    return;
  }
  CheckDrawsAreSeen();
  if (first_user == 0 || first_user == task.identity) return;
  Reseed(seed);
  reseeding.mixes_all = false;
}

extern "C" std::uint64_t __tine_on_draw(std::uint64_t number) {
  NoteDraw();
  if (used) used->used_verilators_seed = true;
  return reseeding.key && (reseeding.mixes_all || has_other_generators) ? Mix(number + *reseeding.key) : number;
}

extern "C" void __tine_on_generator() {
  if (first_user == 0) first_user = task.identity;
  has_other_generators = true;
}

// $dist_uniform and its kin step the bench's variable by 69069 * seed + 1. Any odd increment has the full period.
extern "C" void __tine_on_distribution(std::uint32_t& seed) {
  NoteDraw();
  seed += 2 * reseeding.key.value_or(0);
}

// The rest of a randc variable's cycle was decided when it began.
extern "C" void __tine_on_randc(void* variable, void* generator, void (*restart)(void*, void*)) {
  if (reseeding.key && reseeding.restarted_cycles->insert(variable).second) restart(variable, generator);
}

extern "C" void __tine_on_fixed_engine() {
  if (used) used->fixed_engine = true;
}

extern "C" void __tine_on_seeded_engine() {
  if (used) used->seeded_engine = true;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest
