// Verilator's randSeed starts one generator afresh. But each process and each object has its own, UVM seeds those from
// a number that it drew at boot, and $random(seed) has a variable. So tests that were forked from one boot would all
// draw alike. No state is searched for: each number is mixed with the test's seed as it is drawn. The compiler's pass
// makes the calls. See journal/reseeding.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace tine::guest {

// From now on, every number that Verilator draws in this task and its descendants depends on `seed`. Fails the task if
// the program has a Verilator whose draws cannot be seen.
void Reseed(std::uint64_t seed);

// The same for this test, as it leaves a shared boot, and also for rand, random and the drand48 family. If Verilator
// has only its one generator, and is then given the test's seed, it draws what a plain build does.
void ReseedTest();

// For a test with several seeds, before it runs. After a shared boot, a seed for the C or C++ library is never changed,
// and its draws count only if it is the test's own.
void WatchSeed(bool follows_boot);
// For such a test whose boot drew or read its seed. From now on the test's seed is mixed into any that is given to
// Verilator.
void MixLaterSeeds();
// The program has read this argument, or this NAME=VALUE.
void NoteRead(std::string_view text);
// It has had this one in its hands, and may or may not have read it.
void NoteMaybeRead(std::string_view text);
// It has asked for this plusarg, and has none.
void NoteMissedPlusarg(std::string_view prefix);
// The last such that has "seed" in its name, if it was this task that asked.
std::string_view MissedPlusarg();
// `random` is about to be seeded, with these words as its state.
void NoteSeedOfRandom(unsigned seed, const void* words);

struct alignas(8) RandomnessUsed {
  bool drew = false;  // From Verilator, the C library or the job's seed. A model's initial values do not count.
  bool used_verilators_seed = false;  // For any number, those included.
  bool drew_entropy = false;          // From the job's seed.
  bool fixed_engine = false;          // An engine of <random> was given a constant as its seed.
  bool seeded_engine = false;         // One was given any other seed.
  bool gave_unknown_seed = false;     // To the C or C++ library: neither a literal nor the test's own.
  bool read_seed = false;             // In an argument or a variable.
  bool drew_by_seed = false;          // Entropy, or from Verilator while that had the test's seed.
  bool gave_verilator_its_seed = false;
  bool drew_anything = false;        // Whether it counts or not.
  bool may_have_read_seed = false;   // See NoteMaybeRead.
  bool used_seeds_value = false;     // It gave that very number to a generator.
  bool missed_seed = false;          // It asked in vain for a plusarg with "seed" in its name.
  std::array<bool, 3> padding = {};  // It goes into a will.
};
// Call the first before any draw, or straight after reseeding.
void NoteRandomnessFromNow();
RandomnessUsed TakeRandomnessUsed();
// Whether, by all that, the test's seed has reached it. See journal/what-reaches-a-test.md.
bool HasSeedArrived(const RandomnessUsed& in_test);
// For one whose seed has not arrived: its `seeds` are just a count of copies. Either it drew no number from the
// Verilator that had its seed; or it simulated no model, drew no number and was offered no seed.
bool IsOnlyRepeated(const RandomnessUsed& in_test);
// In a child that is ending: nothing, unless it has added to what it inherited. And then in its parent.
std::optional<RandomnessUsed> RandomnessForParent();
void AdoptRandomness(const RandomnessUsed& childs);

// The task's next number from the job's seed.
std::uint64_t DrawEntropy();

}  // namespace tine::guest
