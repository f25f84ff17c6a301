#include "toolchain/guest/reseeding.h"

#include <optional>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/task.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak]] void __tine_sees_draws();
extern "C" [[gnu::weak]] void _ZN16VerilatedContext8randSeedEi();

namespace tine::guest {
namespace {

// These go with the simulator's state, which a join may bring to the parent.
[[gnu::section(".tine.merged")]] constinit std::uint64_t first_user = 0;  // The identity of that task.
[[gnu::section(".tine.merged")]] constinit bool has_other_generators = false;

struct Reseeding {
  std::optional<std::uint64_t> key;
  bool mixes_all = false;
  Lazy<PrivateSet<void*>> restarted_cycles;
};
constinit Reseeding reseeding;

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

}  // namespace

void Reseed(std::uint64_t seed) {
  CheckDrawsAreSeen();
  reseeding = {.key = Mix(~seed), .mixes_all = true};
}

// A simulator that starts in this task, or has only the one generator, draws what a plain build does.
extern "C" void __tine_on_rand_seed(int seed) {
  if (task.is_root()) return;
  CheckDrawsAreSeen();
  if (first_user == 0 || first_user == task.identity) return;
  Reseed(seed);
  reseeding.mixes_all = false;
}

extern "C" std::uint64_t __tine_on_draw(std::uint64_t number) {
  if (first_user == 0) first_user = task.identity;
  return reseeding.key && (reseeding.mixes_all || has_other_generators) ? Mix(number + *reseeding.key) : number;
}

extern "C" void __tine_on_generator() {
  if (first_user == 0) first_user = task.identity;
  has_other_generators = true;
}

// $dist_uniform and its kin step the bench's variable by 69069 * seed + 1. Any odd increment has the full period.
extern "C" void __tine_on_distribution(std::uint32_t& seed) {
  if (first_user == 0) first_user = task.identity;
  seed += 2 * reseeding.key.value_or(0);
}

// The rest of a randc variable's cycle was decided when it began.
extern "C" void __tine_on_randc(void* variable, void* generator, void (*restart)(void*, void*)) {
  if (reseeding.key && reseeding.restarted_cycles->insert(variable).second) restart(variable, generator);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest
