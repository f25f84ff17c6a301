#include "toolchain/guest/arguments.h"

#include <algorithm>
#include <string>
#include <vector>

#include "abi/simulator.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/numbers.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
// See compiler/pass/arguments.cc.
[[gnu::weak]] extern const char __tine_sees_main, __tine_sees_sc_main, __tine_sees_plusargs, __tine_names_seed;
[[gnu::weak]] void sc_elab_and_sim();
[[gnu::weak]] void _ZN16VerilatedContext11commandArgsEiPPKc();
}

namespace tine::guest {
namespace {

using abi::ArgumentUse;
using Arguments = PrivateVector<PrivateString>;

constexpr std::string_view kVerilators = "+verilator+";
constexpr std::string_view kSeed = "+verilator+seed+";

enum class Phase : std::uint8_t { kUnshared, kBoot, kTest };
constinit Phase phase = Phase::kUnshared;

struct VerilatorsCopy {
  std::vector<std::string>* arguments;
  void (*obey)(void* context, const std::string& argument);
};

struct State {
  Arguments boots;  // Both start with the program's name.
  Arguments own;
  PrivateVector<char*> own_argv;
  PrivateString own_seed;

  const char* reader_of_all = nullptr;
  PrivateSet<PrivateString> prefixes;  // Of the plusargs that were asked for, without the "+".
  PrivateSet<char**> handed_over;
  PrivateMap<void*, VerilatorsCopy> contexts;

  bool argc_is_stale = false;
  bool argv_is_stale = false;
  bool has_read_own_seed = false;
};
constinit Lazy<State> state;

Arguments AskNode() {
  const PrivateVector<char> answer = TakeAnswer(CallNode(Call::kArguments));
  Arguments arguments = {"program"};
  for (std::size_t i = 0; i < answer.size(); i += arguments.back().size() + 1) arguments.emplace_back(&answer[i]);
  return arguments;
}

// The first that differs, among those for which `counts` holds.
std::optional<PrivateString> FindDifference(auto counts) {
  Arguments boots;
  Arguments own;
  std::ranges::copy_if(state->boots, std::back_inserter(boots), counts);
  std::ranges::copy_if(state->own, std::back_inserter(own), counts);
  const auto [in_boots, in_own] = std::ranges::mismatch(boots, own);
  if (in_own != own.end()) return *in_own;
  return in_boots == boots.end() ? std::nullopt : std::optional(*in_boots);
}

bool IsPlusarg(std::string_view argument, std::string_view prefix) {
  return argument.starts_with('+') && argument.substr(1).starts_with(prefix);
}

bool AreUsesSeen() {
  return &__tine_sees_main != nullptr && (sc_elab_and_sim == nullptr || &__tine_sees_sc_main != nullptr) &&
         (_ZN16VerilatedContext11commandArgsEiPPKc == nullptr || &__tine_sees_plusargs != nullptr);
}

std::optional<PrivateString> DescribeDifference() {
  const auto any = [](std::string_view) { return true; };
  if (const auto argument = FindDifference(any); argument && !AreUsesSeen()) {
    return "its argument " + *argument +
           " may have been read before the branch, by a main or a simulator's library that this tine-c++ did not "
           "compile";
  }
  // The seed is Verilator's argument, and the branch does its work, unless the bench's own code names it.
  const auto is_programs = [](std::string_view text) {
    return !text.starts_with(kSeed) || &__tine_names_seed != nullptr || &__tine_sees_plusargs == nullptr;
  };
  if (const auto argument = FindDifference(is_programs); argument && state->reader_of_all != nullptr) {
    return "its argument " + *argument + " comes too late, since " + state->reader_of_all + " before the branch";
  }
  const auto is_option = [](std::string_view text) {
    return text.starts_with(kVerilators) && !text.starts_with(kSeed);
  };
  if (const auto argument = FindDifference(is_option); argument && !state->contexts.empty()) {
    return "its argument " + *argument + " comes too late, since Verilator read its options before the branch";
  }
  for (const PrivateString& prefix : state->prefixes) {
    if (const auto argument = FindDifference([&](std::string_view text) { return IsPlusarg(text, prefix); })) {
      return "its argument " + *argument + " comes too late, since +" + prefix + " was read before the branch";
    }
  }
  return std::nullopt;
}

// Those that the bench has added stay.
void ReplaceIn(void* context, const VerilatorsCopy& copy) {
  std::vector<std::string>& all = *copy.arguments;
  const auto boots = std::ranges::search(all, state->boots, std::equal_to<std::string_view>());
  if (boots.empty()) return;
  const std::vector<std::string> own(state->own.begin(), state->own.end());
  all.insert(all.erase(boots.begin(), boots.end()), own.begin(), own.end());
  for (const std::string& argument : own) {
    if (argument.starts_with(kSeed)) copy.obey(context, argument);
  }
}

void NoteReadOfOwn(auto was_read) {
  state->has_read_own_seed |= std::ranges::any_of(
      state->own, [&](std::string_view text) { return was_read(text) && text.contains(state->own_seed); });
}

void NoteReadOfAll(const char* reader) {
  if (phase == Phase::kBoot) state->reader_of_all = reader;
  if (phase == Phase::kTest) NoteReadOfOwn([](std::string_view) { return true; });
}

// Whether the program's value must be replaced.
bool NoteUse(ArgumentUse use, bool& is_stale) {
  if (use != ArgumentUse::kHandOver) NoteReadOfAll("the program read argc or argv");
  return phase == Phase::kTest && (use == ArgumentUse::kReadCopy || std::exchange(is_stale, false));
}

}  // namespace

void NoteArgumentsFromNow() {
  phase = Phase::kBoot;
  state->boots = AskNode();
}

std::optional<PrivateString> TakeOwnArguments(std::uint64_t seed) {
  state->own = AskNode();
  if (std::optional<PrivateString> difference = DescribeDifference()) return difference;
  phase = Phase::kTest;
  state->own_seed = NumberText(seed);
  for (PrivateString& argument : state->own) state->own_argv.push_back(argument.data());
  state->own_argv.push_back(nullptr);
  // A main that has read them may have changed them too, and the test's are no different to it.
  state->argc_is_stale = state->argv_is_stale = state->reader_of_all == nullptr;
  for (const auto& [context, copy] : state->contexts) {
    if (copy.arguments != nullptr) ReplaceIn(context, copy);
  }
  return std::nullopt;
}

bool HasReadOwnSeed() { return state->has_read_own_seed; }

extern "C" {

int __tine_on_argc(int argc, ArgumentUse use) {
  return phase != Phase::kUnshared && NoteUse(use, state->argc_is_stale) ? static_cast<int>(state->own.size()) : argc;
}

char** __tine_on_argv(char** argv, ArgumentUse use) {
  if (phase == Phase::kBoot && use == ArgumentUse::kHandOver) state->handed_over.insert(argv);
  return phase != Phase::kUnshared && NoteUse(use, state->argv_is_stale) ? state->own_argv.data() : argv;
}

// The branch may have come while they were on their way from main.
void __tine_on_command_args(int& argc, char**& argv) {
  if (phase != Phase::kTest || !state->handed_over.contains(argv) || argc != std::ssize(state->boots)) return;
  argc = static_cast<int>(state->own.size());
  argv = state->own_argv.data();
}

void __tine_on_context_arguments(void* context, std::vector<std::string>* arguments,
                                 void (*obey)(void*, const std::string&)) {
  if (phase == Phase::kBoot) state->contexts[context] = {arguments, obey};
}

void __tine_on_context_end(void* context) {
  if (phase == Phase::kBoot && state->contexts.contains(context)) state->contexts[context] = {};
}

void __tine_on_plusarg(const char* prefix) {
  if (phase == Phase::kBoot && !state->prefixes.contains(prefix)) state->prefixes.emplace(prefix);
  if (phase == Phase::kTest) NoteReadOfOwn([&](std::string_view text) { return IsPlusarg(text, prefix); });
}

void __tine_on_seed_read() { __tine_on_plusarg("verilator+seed+"); }
void __tine_on_all_plusargs() { NoteReadOfAll("vpi_get_vlog_info, which UVM calls, read them all"); }

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest
