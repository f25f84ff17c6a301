#include "toolchain/guest/reseeding.h"

#include <cstdlib>
#include <cstring>
#include <optional>
#include <utility>

#include "toolchain/guest/arguments.h"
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
extern "C" drand48_data __libc_drand48_data;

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
constinit std::uint64_t last_to_add_use = 0;  // The identity of that task.
constinit bool mixes_seeds = false;

struct CLibrary {
  // Whether a draw from each generator counts. In a test, that is if its state depends on the test's seed.
  bool random_counts = true;
  bool rand48_counts = false;  // Not in the boot, since Verilator seeds itself from this one.
  bool next_seed_is_literal = false;
};
constinit CLibrary c_library;

void Note(bool RandomnessUsed::* use) {
  if (used && !std::exchange(*used.*use, true)) last_to_add_use = task.identity;
}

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
  if (HasEvaluated()) Note(&RandomnessUsed::drew);
}

void ReseedCLibrary(std::uint64_t seed) {
  // 1 would give the boot's numbers again.
  if (__srandom != nullptr) __srandom(static_cast<unsigned>(seed) | 0x8000'0000);
  const std::uint64_t state = Mix(seed);
  std::memcpy(__libc_drand48_data.__x, &state, sizeof __libc_drand48_data.__x);
  c_library = {.random_counts = true, .rand48_counts = true};
}

// The test's own seed stays, so that it gives the numbers of a lone run.
std::uint64_t WithTestsSeed(std::uint64_t seed) {
  return mixes_seeds && seed != ThisTest().seed ? Mix(seed + Mix(ThisTest().seed)) : seed;
}

std::uint64_t SeedForCLibrary(std::uint64_t seed, bool& counts) {
  const bool is_literal = std::exchange(c_library.next_seed_is_literal, false);
  if (mixes_seeds) counts = !is_literal;
  return is_literal ? seed : WithTestsSeed(seed);
}

void ReseedVerilator() {
  Reseed(ThisTest().seed);
  reseeding.is_needless_once_seeded = !has_other_generators;
}

}  // namespace

void ReseedTest() {
  ReseedVerilator();
  ReseedCLibrary(ThisTest().seed);
}

void MixLaterSeeds() { mixes_seeds = true; }

unsigned SeedForRandom(unsigned seed) { return SeedForCLibrary(seed, c_library.random_counts); }

void NoteRandomnessFromNow() { used.emplace(); }

RandomnessUsed TakeRandomnessUsed() { return std::exchange(used, std::nullopt).value_or(RandomnessUsed()); }

std::optional<RandomnessUsed> RandomnessForParent() { return last_to_add_use == task.identity ? used : std::nullopt; }

void AdoptRandomness(const RandomnessUsed& childs) {
  for (const auto use :
       {&RandomnessUsed::drew, &RandomnessUsed::used_verilators_seed, &RandomnessUsed::seeded_engine}) {
    if (childs.*use) Note(use);
  }
}

std::uint64_t DrawEntropy() {
  Note(&RandomnessUsed::drew);
  Note(&RandomnessUsed::drew_entropy);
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
    if (mixes_seeds && !is_own && !reseeding.key) ReseedVerilator();
    return;
  }
  CheckDrawsAreSeen();
  if (mixes_seeds) return Reseed(WithTestsSeed(seed));
  if (first_user == 0 || first_user == task.identity) return;
  Reseed(seed);
  reseeding.mixes_all = false;
}

extern "C" std::uint64_t __tine_on_draw(std::uint64_t number) {
  NoteDraw();
  Note(&RandomnessUsed::used_verilators_seed);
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

extern "C" void __tine_on_fixed_engine() { Note(&RandomnessUsed::fixed_engine); }

extern "C" void __tine_on_seeded_engine() { Note(&RandomnessUsed::seeded_engine); }

extern "C" std::uint64_t __tine_on_engines_seed(std::uint64_t seed) {
  if (mixes_seeds) Note(&RandomnessUsed::drew);
  return WithTestsSeed(seed);
}

extern "C" void __tine_on_seed_sequence(std::uint32_t* begin, const std::uint32_t* end) {
  for (; mixes_seeds && begin != end; ++begin) *begin = __tine_on_engines_seed(*begin);
}

extern "C" void __tine_on_literal_seed() { c_library.next_seed_is_literal = true; }

// What srand, rand and their kin call. Each has a line in link_flags.txt.
extern "C" {

int __real___srandom_r(unsigned seed, random_data* generator);
int __wrap___srandom_r(unsigned seed, random_data* generator) {
  return __real___srandom_r(SeedForRandom(seed), generator);
}

int __real___random_r(random_data* generator, std::int32_t* number);
int __wrap___random_r(random_data* generator, std::int32_t* number) {
  if (c_library.random_counts) Note(&RandomnessUsed::drew);
  return __real___random_r(generator, number);
}

int __real___srand48_r(std::uint64_t seed, drand48_data* generator);
int __wrap___srand48_r(std::uint64_t seed, drand48_data* generator) {
  return __real___srand48_r(SeedForCLibrary(seed, c_library.rand48_counts), generator);
}

// This also puts back a state that was saved, so it cannot be mixed.
int __real___seed48_r(std::uint16_t* seed, drand48_data* generator);
int __wrap___seed48_r(std::uint16_t* seed, drand48_data* generator) {
  if (mixes_seeds) c_library.rand48_counts = SeedReadsOfTest().read_own;
  return __real___seed48_r(seed, generator);
}

int __real___drand48_iterate(std::uint16_t* state, drand48_data* generator);
int __wrap___drand48_iterate(std::uint16_t* state, drand48_data* generator) {
  if (c_library.rand48_counts && state == __libc_drand48_data.__x) Note(&RandomnessUsed::drew);
  return __real___drand48_iterate(state, generator);
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest
