#include "toolchain/guest/arguments.h"

#include <algorithm>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "abi/simulator.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/reseeding.h"
#include "toolchain/guest/tests.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
// See compiler/pass/arguments.cc.
[[gnu::weak]] extern const char __tine_sees_main, __tine_sees_sc_main, __tine_sees_plusargs;
[[gnu::weak]] void sc_elab_and_sim();
[[gnu::weak]] void _ZN16VerilatedContext11commandArgsEiPPKc();
}

namespace tine::guest {
namespace {

using abi::ArgumentUse;
using Arguments = PrivateVector<PrivateString>;

constexpr std::string_view kVerilators = "+verilator+";
constexpr const char* kProgram = "the program read argc or argv";

enum class Phase : std::uint8_t { kUnshared, kBoot, kTest };
constinit Phase phase = Phase::kUnshared;
constinit bool reports_reads = false;

struct VerilatorsCopy {
  std::vector<std::string>* arguments;
  void (*obey)(void* context, const std::string& argument);
};

struct State {
  Arguments boots;  // Both start with the program's name.
  Arguments own;
  PrivateVector<char*> own_argv;

  const char* reader_of_all = nullptr;
  bool has_scanned = false;  // argc or argv.
  bool has_scanned_argv = false;
  char** first_argv = nullptr;         // The program may since have stepped past its start.
  PrivateSet<PrivateString> prefixes;  // Of the plusargs that were asked for, without the "+".
  PrivateSet<char**> handed_over;
  PrivateMap<void*, VerilatorsCopy> contexts;

  bool argc_is_stale = false;
  bool argv_is_stale = false;
};
constinit Lazy<State> state;

Arguments AskNode() {
  Arguments arguments = TakeTexts(CallNode(Call::kArguments));
  arguments.emplace(arguments.begin(), "program");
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

bool IsSeed(std::string_view argument) { return argument.starts_with(abi::kSeedPlusarg); }

bool DiffersOnlyInSeedsDigits() {
  return std::ranges::equal(state->boots, state->own, [](std::string_view boots, std::string_view own) {
    return boots == own || (IsSeed(boots) && IsSeed(own));
  });
}

std::optional<PrivateString> DescribeDifference() {
  const auto any = [](std::string_view) { return true; };
  if (const auto argument = FindDifference(any); argument && !AreUsesSeen()) {
    return "its argument " + *argument +
           " may have been read before the branch, by a main or a simulator's library that this tine-c++ did not "
           "compile";
  }
  const char* reader = state->has_scanned && !DiffersOnlyInSeedsDigits() ? kProgram : state->reader_of_all;
  if (const auto argument = FindDifference(any); argument && reader != nullptr) {
    return "its argument " + FindDifference(std::not_fn(IsSeed)).value_or(*argument) + " comes too late, since " +
           reader + " before the branch";
  }
  const auto is_option = [](std::string_view text) { return text.starts_with(kVerilators) && !IsSeed(text); };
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

// The test's argument in the place of that one of the boot's, if it is another. Otherwise null.
char* OwnInPlaceOf(std::string_view argument) {
  const auto place = static_cast<std::size_t>(std::ranges::find(state->boots, argument) - state->boots.begin());
  const bool differs = place < std::min(state->boots.size(), state->own.size()) && state->own[place] != argument;
  return differs ? state->own[place].data() : nullptr;
}

// Those that the bench has added stay, and those that it has left out stay out.
void ReplaceIn(void* context, const VerilatorsCopy& copy) {
  std::vector<std::string>& all = *copy.arguments;
  const std::vector<std::string> before = all;
  if (const auto boots = std::ranges::search(all, state->boots, std::equal_to<std::string_view>())) {
    const std::vector<std::string> own(state->own.begin(), state->own.end());
    all.insert(all.erase(boots.begin(), boots.end()), own.begin(), own.end());
  } else {
    for (std::string& argument : all) {
      if (const char* own = OwnInPlaceOf(argument)) argument = own;
    }
  }
  if (all == before || !FindDifference(IsSeed)) return;
  for (const std::string& argument : all) {
    if (IsSeed(argument)) copy.obey(context, argument);
  }
}

// In place, since getopt may have changed their order.
void ReplaceInArgv() {
  if (state->first_argv == nullptr) return;
  for (char*& argument : std::span(state->first_argv, state->boots.size())) {
    if (char* own = argument == nullptr ? nullptr : OwnInPlaceOf(argument)) argument = own;
  }
}

// The program's own code has it. A plusarg is more likely the simulator's, and only on its way past.
void NoteTaken(std::string_view argument) { argument.starts_with('+') ? NoteMaybeRead(argument) : NoteRead(argument); }

void NoteReadOfAll(const char* reader) {
  if (phase == Phase::kBoot) state->reader_of_all = reader;
  if (reports_reads) std::ranges::for_each(state->own, NoteTaken);
}

// Whether the program's value must be replaced.
bool NoteUse(ArgumentUse use, bool& is_stale) {
  if (phase == Phase::kBoot && use == ArgumentUse::kScan) state->has_scanned = true;
  return phase == Phase::kTest && (use == ArgumentUse::kReadCopy || std::exchange(is_stale, false));
}

bool ReadsAll(ArgumentUse use) { return use == ArgumentUse::kRead || use == ArgumentUse::kReadCopy; }

}  // namespace

void NoteArgumentsFromNow() {
  phase = Phase::kBoot;
  state->boots = AskNode();
}

std::optional<PrivateString> TakeOwnArguments() {
  state->own = AskNode();
  if (std::optional<PrivateString> difference = DescribeDifference()) return difference;
  phase = Phase::kTest;
  for (PrivateString& argument : state->own) state->own_argv.push_back(argument.data());
  state->own_argv.push_back(nullptr);
  // A main that has read them may have changed them too, and the test's are no different to it.
  state->argc_is_stale = state->reader_of_all == nullptr && !state->has_scanned;
  state->argv_is_stale = state->reader_of_all == nullptr && !state->has_scanned_argv;
  if (state->has_scanned) ReplaceInArgv();
  for (const auto& [context, copy] : state->contexts) {
    if (copy.arguments != nullptr) ReplaceIn(context, copy);
  }
  return std::nullopt;
}

std::optional<PrivateString> FindOwnVerilatorSeed() {
  return state->contexts.empty() ? std::nullopt : FindDifference(IsSeed);
}

bool BootAskedForVerilatorsSeed() {
  return std::ranges::any_of(state->prefixes, [](const auto& prefix) { return prefix.starts_with("verilator+seed"); });
}

void ReportReadArguments() {
  if (phase == Phase::kUnshared) state->own = AskNode();
  reports_reads = true;
  if (!AreUsesSeen()) NoteReadOfAll(kProgram);
}

extern "C" {

int __tine_on_argc(int argc, ArgumentUse use) {
  if (phase == Phase::kBoot && ReadsAll(use)) NoteReadOfAll(kProgram);
  return phase != Phase::kUnshared && NoteUse(use, state->argc_is_stale) ? static_cast<int>(state->own.size()) : argc;
}

char** __tine_on_argv(char** argv, ArgumentUse use) {
  if (ReadsAll(use)) NoteReadOfAll(kProgram);
  if (phase == Phase::kBoot && use == ArgumentUse::kHandOver) state->handed_over.insert(argv);
  if (phase == Phase::kBoot && state->first_argv == nullptr) state->first_argv = argv;
  if (phase == Phase::kBoot && use == ArgumentUse::kScan) {
    state->has_scanned_argv = true;
    // sc_main has a copy, which ReplaceInArgv does not reach.
    if (&__tine_sees_sc_main != nullptr) NoteReadOfAll(kProgram);
  }
  return phase != Phase::kUnshared && NoteUse(use, state->argv_is_stale) ? state->own_argv.data() : argv;
}

// It may be the end of one, as optarg is.
void __tine_on_digits_of_argument(const char* part) {
  if (!reports_reads || part == nullptr || !std::string_view(part).contains(NumberText(ThisTest().seed))) return;
  for (const PrivateString& argument : state->own) {
    if (argument.ends_with(part)) NoteTaken(argument);
  }
}

void __tine_on_argument(const char* argument) {
  __tine_on_digits_of_argument(argument);
  if (phase == Phase::kBoot && argument != nullptr && IsSeed(argument)) NoteReadOfAll(kProgram);
}

// The branch may have come while they were on their way from main.
void __tine_on_command_args(int& argc, char**& argv) {
  if (phase != Phase::kTest || !state->handed_over.contains(argv)) return;
  const bool has_all = argc == std::ssize(state->boots);
  if (has_all) argc = static_cast<int>(state->own.size());
  if (has_all || (state->has_scanned && !state->has_scanned_argv && state->reader_of_all == nullptr)) {
    argv = state->own_argv.data();
  }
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
  if (!reports_reads) return;
  const auto first = std::ranges::find_if(state->own, [&](std::string_view text) { return IsPlusarg(text, prefix); });
  first != state->own.end() ? NoteRead(*first) : NoteMissedPlusarg(prefix);
}

// The bench has asked Verilator for it.
void __tine_on_seed_read(int seed) {
  if (phase == Phase::kBoot) __tine_on_plusarg("verilator+seed+");
  if (reports_reads) NoteRead(PrivateString(abi::kSeedPlusarg) + NumberText(seed));
}

void __tine_on_all_plusargs() { NoteReadOfAll("vpi_get_vlog_info, which UVM calls, read them all"); }

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest
