#include "toolchain/guest/reseeding.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <optional>
#include <utility>
#include <vector>

#include "abi/simulator.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/simulated_time.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"
#include "toolchain/guest/wrap.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak]] void __tine_sees_draws();
extern "C" [[gnu::weak]] const char __tine_sees_seed_taken;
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
  bool took_other_seed = false;  // Verilator's generator last started from one that is not the test's.
  Lazy<PrivateSet<void*>> restarted_cycles;
};
constinit Reseeding reseeding;
constinit std::optional<RandomnessUsed> used;
constinit std::uint64_t last_to_add_use = 0;  // The identity of that task.
constinit bool watches_seeds = false;
constinit bool mixes_later_seeds = false;
constinit Lazy<PrivateSet<PrivateString>> seeded_texts;  // See abi::Call::kSeededTexts.
constinit Lazy<PrivateString> missed_plusarg;
constinit std::optional<std::uint32_t> last_own_draw;  // Of those that depend on the test's seed.

struct CLibrary {
  // Whether a draw from each generator counts. In a test, that is if its state depends on the test's seed.
  const void* words_that_count = nullptr;  // Of `random`, which may have several states.
  bool rand48_counts = false;              // Not in the boot, since Verilator seeds itself from this one.
  const void* words_last_seeded = nullptr;
  bool next_seed_is_literal = false;
};
constinit CLibrary c_library;

void Note(bool RandomnessUsed::* use) {
  if (used && !std::exchange(*used.*use, true)) last_to_add_use = task.identity;
}

bool UsedAnyGenerator(const RandomnessUsed& in_test) {
  return in_test.drew_anything || in_test.fixed_engine || in_test.seeded_engine;
}

bool HasReadSeed() { return used && (used->read_seed || used->may_have_read_seed); }

void NoteValueOfSeed(std::uint32_t seed) {
  if (used && seed == ThisTest().seed) Note(&RandomnessUsed::used_seeds_value);
}

// Whether the list made it of the test's seed. Verilator reads it as a decimal number.
bool IsVerilatorsOwn(int seed) {
  return seeded_texts.made() && std::ranges::any_of(*seeded_texts, [&](const PrivateString& text) {
           return text.starts_with(abi::kSeedPlusarg) && std::atoi(text.c_str() + abi::kSeedPlusarg.size()) == seed;
         });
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

// Returns whether it counts.
bool NoteDraw() {
  if (first_user == 0) first_user = task.identity;
  Note(&RandomnessUsed::drew_anything);
  if (watches_seeds && !reseeding.key && reseeding.took_other_seed) return false;
  if (HasEvaluated()) Note(&RandomnessUsed::drew);
  return true;
}

void ReseedCLibrary(std::uint64_t seed) {
  // 1 would give the boot's numbers again.
  if (__srandom != nullptr) __srandom(static_cast<unsigned>(seed) | 0x8000'0000);
  const std::uint64_t state = Mix(seed);
  std::memcpy(__libc_drand48_data.__x, &state, sizeof __libc_drand48_data.__x);
  c_library.rand48_counts = true;
}

// The test's own seed stays, so that it gives the numbers of a lone run.
std::uint64_t WithTestsSeed(std::uint64_t seed) {
  return seed != ThisTest().seed ? Mix(seed + Mix(ThisTest().seed)) : seed;
}

std::uint64_t NoteOwnDraw(std::uint64_t number) {
  if (watches_seeds) last_own_draw = number;
  return number;
}

bool IsOwn(std::uint32_t seed) { return seed == ThisTest().seed || seed == last_own_draw; }

// Returns whether the draws that follow count.
bool NoteSeedOfCLibrary(std::uint32_t seed) {
  const bool is_literal = std::exchange(c_library.next_seed_is_literal, false);
  if (!is_literal) NoteValueOfSeed(seed);
  if (!watches_seeds) return true;
  if (is_literal) return false;
  if (IsOwn(seed)) return true;
  Note(&RandomnessUsed::gave_unknown_seed);
  return HasReadSeed();
}

void NoteSeedOfEngine(bool is_own) {
  if (watches_seeds) Note(is_own ? &RandomnessUsed::drew : &RandomnessUsed::gave_unknown_seed);
}

// It may be one that was saved.
void NoteStateOfRand48() {
  if (!watches_seeds) return;
  Note(&RandomnessUsed::gave_unknown_seed);
  c_library.rand48_counts = HasReadSeed();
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

void WatchSeed(bool follows_boot) {
  watches_seeds = follows_boot;
  for (PrivateString& text : TakeTexts(CallNode(Call::kSeededTexts))) seeded_texts->insert(std::move(text));
  NoteRandomnessFromNow();
}

void MixLaterSeeds() { mixes_later_seeds = true; }

void NoteRead(std::string_view text) {
  if (seeded_texts.made() && seeded_texts->contains(text)) Note(&RandomnessUsed::read_seed);
}

void NoteMaybeRead(std::string_view text) {
  if (seeded_texts.made() && seeded_texts->contains(text)) Note(&RandomnessUsed::may_have_read_seed);
}

void NoteMissedPlusarg(std::string_view prefix) {
  const auto is_alike = [](char one, char lower) { return (one | ' ') == lower; };
  if (!prefix.starts_with("verilator+") && std::ranges::search(prefix, std::string_view("seed"), is_alike)) {
    Note(&RandomnessUsed::missed_seed);
    if (task.is_root()) *missed_plusarg = prefix;
  }
}

std::string_view MissedPlusarg() { return missed_plusarg.made() ? std::string_view(*missed_plusarg) : "seed"; }

bool HasSeedArrived(const RandomnessUsed& in_test) {
  if (in_test.read_seed || in_test.drew_by_seed) return true;
  if (watches_seeds && (in_test.drew || in_test.used_verilators_seed)) return true;
  // One that asked for a seed in vain has fallen back on its default, unless it is seen to have found the test's.
  return in_test.may_have_read_seed && (!in_test.missed_seed || in_test.used_seeds_value);
}

bool IsOnlyRepeated(const RandomnessUsed& in_test) {
  if (UsedAnyGenerator(in_test) || in_test.missed_seed) return false;
  return in_test.gave_verilator_its_seed || (seeded_texts->empty() && !HasEvaluated());
}

void NoteSeedOfRandom(unsigned seed, const void* words) {
  c_library.words_last_seeded = words;
  if (NoteSeedOfCLibrary(seed)) {
    c_library.words_that_count = words;
  } else if (c_library.words_that_count == words) {
    c_library.words_that_count = nullptr;
  }
}

void NoteRandomnessFromNow() { used.emplace(); }

RandomnessUsed TakeRandomnessUsed() { return std::exchange(used, std::nullopt).value_or(RandomnessUsed()); }

std::optional<RandomnessUsed> RandomnessForParent() { return last_to_add_use == task.identity ? used : std::nullopt; }

void AdoptRandomness(const RandomnessUsed& childs) {
  for (const auto use :
       {&RandomnessUsed::drew, &RandomnessUsed::used_verilators_seed, &RandomnessUsed::seeded_engine,
        &RandomnessUsed::gave_unknown_seed, &RandomnessUsed::read_seed, &RandomnessUsed::drew_by_seed,
        &RandomnessUsed::gave_verilator_its_seed, &RandomnessUsed::drew_anything, &RandomnessUsed::may_have_read_seed,
        &RandomnessUsed::used_seeds_value, &RandomnessUsed::missed_seed}) {
    if (childs.*use) Note(use);
  }
}

std::uint64_t DrawEntropy() {
  Note(&RandomnessUsed::drew);
  Note(&RandomnessUsed::drew_entropy);
  Note(&RandomnessUsed::drew_by_seed);
  return NoteOwnDraw(CallNode(Call::kRandom));
}

void Reseed(std::uint64_t seed) {
  CheckDrawsAreSeen();
  reseeding = {.key = Mix(~seed), .mixes_all = true};
}

// A simulator that starts in this task, or has only the one generator, draws what a plain build does.
extern "C" void __tine_on_rand_seed(int seed) {
  if (!IsVerilatorsOwn(seed)) NoteValueOfSeed(seed);
  if (IsVerilatorsOwn(seed)) {
    Note(&__tine_sees_seed_taken != nullptr ? &RandomnessUsed::gave_verilator_its_seed : &RandomnessUsed::drew_by_seed);
  }
  if (task.is_root()) {
    const bool is_own = std::cmp_equal(seed, ThisTest().seed) || (seed != 0 && ThisTest().has_other_seeds == 0);
    if (reseeding.is_needless_once_seeded && is_own) reseeding = {};
    if (mixes_later_seeds && !is_own && !reseeding.key) ReseedVerilator();
    return;
  }
  CheckDrawsAreSeen();
  if (mixes_later_seeds) return Reseed(WithTestsSeed(seed));
  if (first_user == 0 || first_user == task.identity) return;
  Reseed(seed);
  reseeding.mixes_all = false;
}

// Verilator is about to make numbers of it.
extern "C" void __tine_on_seed_taken(int seed) {
  if (watches_seeds) reseeding.took_other_seed = !IsOwn(seed);
  if (IsVerilatorsOwn(seed)) Note(&RandomnessUsed::drew_by_seed);
}

extern "C" std::uint64_t __tine_on_draw(std::uint64_t number) {
  if (NoteDraw()) Note(&RandomnessUsed::used_verilators_seed);
  const bool mixes = reseeding.key && (reseeding.mixes_all || has_other_generators);
  return NoteOwnDraw(mixes ? Mix(number + *reseeding.key) : number);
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

extern "C" void __tine_on_engines_seed(std::uint32_t seed) {
  NoteValueOfSeed(seed);
  NoteSeedOfEngine(IsOwn(seed));
}

// A std::seed_seq has this one member.
extern "C" void __tine_on_seed_sequence(const std::vector<std::uint32_t>& seeds) {
  std::ranges::for_each(seeds, NoteValueOfSeed);
  NoteSeedOfEngine(watches_seeds && std::ranges::any_of(seeds, IsOwn));
}

extern "C" void __tine_on_literal_seed() { c_library.next_seed_is_literal = true; }

// What srand, rand and their kin call.
WRAP(int, __srandom_r, unsigned seed, random_data* generator) {
  if (generator != nullptr) NoteSeedOfRandom(seed, generator->state);
  return __real___srandom_r(seed, generator);
}

WRAP(int, __random_r, random_data* generator, std::int32_t* number) {
  if (const int error = __real___random_r(generator, number)) return error;
  Note(&RandomnessUsed::drew_anything);
  if (watches_seeds && generator->state != c_library.words_that_count) {
    if (generator->state != c_library.words_last_seeded) Note(&RandomnessUsed::gave_unknown_seed);
    return 0;
  }
  Note(&RandomnessUsed::drew);
  NoteOwnDraw(*number);
  return 0;
}

WRAP(int, __srand48_r, std::uint64_t seed, drand48_data* generator) {
  const bool counts = NoteSeedOfCLibrary(seed);
  if (watches_seeds) c_library.rand48_counts = counts;
  return __real___srand48_r(seed, generator);
}

WRAP(int, __seed48_r, std::uint16_t* seed, drand48_data* generator) {
  NoteStateOfRand48();
  return __real___seed48_r(seed, generator);
}

WRAP(int, __lcong48_r, std::uint16_t* parameters, drand48_data* generator) {
  NoteStateOfRand48();
  return __real___lcong48_r(parameters, generator);
}

WRAP(int, __drand48_iterate, std::uint16_t* state, drand48_data* generator) {
  Note(&RandomnessUsed::drew_anything);
  if (c_library.rand48_counts && state == __libc_drand48_data.__x) Note(&RandomnessUsed::drew);
  return __real___drand48_iterate(state, generator);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest
