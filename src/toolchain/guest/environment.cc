#include "toolchain/guest/environment.h"

#include <unistd.h>

#include <algorithm>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/reseeding.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
// See compiler/pass/arguments.cc.
extern "C" [[gnu::weak]] const char __tine_reads_environ;
extern "C" char* __real_getenv(const char* name);

namespace tine::guest {
namespace {

// Each is NAME=VALUE.
using Variables = PrivateVector<PrivateString>;

struct State {
  Variables given;
  Variables own;                              // Those of a test that were not its boot's.
  PrivateVector<PrivateVector<char*>> lists;  // Each that `environ` has been, since the program may have kept it.
  PrivateSet<PrivateString> asked;            // By name.
  PrivateSet<PrivateString> had;
};
constinit Lazy<State> state;

std::string_view NameOf(std::string_view variable) { return variable.substr(0, variable.find('=')); }

// Null if there is none.
char* Find(std::string_view name) {
  for (char** variable = environ; variable != nullptr && *variable != nullptr; ++variable) {
    if (NameOf(*variable) == name) return *variable;
  }
  return nullptr;
}

// The environment points into `variables` from now on.
void Put(Variables& variables) {
  PrivateMap<std::string_view, char*> by_name;
  for (PrivateString& variable : variables) by_name[NameOf(variable)] = variable.data();
  for (char** variable = environ; variable != nullptr && *variable != nullptr; ++variable) {
    by_name.emplace(NameOf(*variable), *variable);
  }
  PrivateVector<char*>& list = state->lists.emplace_back();
  for (const auto& [name, variable] : by_name) {
    list.push_back(variable);
    state->had.emplace(name);
  }
  list.push_back(nullptr);
  environ = list.data();
}

// Whether the program has set or removed it.
bool WasChanged(std::string_view name) {
  const auto given = std::ranges::find(state->given, name, NameOf);
  return Find(name) != (given == state->given.end() ? nullptr : given->data());
}

}  // namespace

void StartEnvironment() {
  state->given = TakeTexts(CallNode(Call::kEnvironment));
  // setenv and unsetenv change the list in place, so it must not be the one on the stack, which is merged.
  for (char** fixed = environ; *fixed != nullptr; ++fixed) {
    if (std::ranges::count(state->given, NameOf(*fixed), NameOf) == 0) state->given.emplace_back(*fixed);
  }
  Put(state->given);
}

std::optional<PrivateString> TakeOwnEnvironment() {
  Variables own = TakeTexts(CallNode(Call::kEnvironment));
  std::erase_if(own, [](const PrivateString& variable) { return std::ranges::count(state->given, variable) != 0; });
  for (const PrivateString& variable : own) {
    const PrivateString name(NameOf(variable));
    const PrivateString late = "its variable " + name + " comes too late, since ";
    if (state->asked.contains(name)) return late + "that was read before the branch";
    if (WasChanged(name)) return late + "that was set before the branch";
    if (&__tine_reads_environ != nullptr) return late + "the program may have read environ before the branch";
  }
  state->own = std::move(own);
  if (!state->own.empty()) Put(state->own);
  return std::nullopt;
}

void ReportUnseenReadsOfVariables() {
  if (&__tine_reads_environ == nullptr) return;
  for (char** variable = environ; variable != nullptr && *variable != nullptr; ++variable) NoteRead(*variable);
}

// What the C library asks as it starts does not count.
extern "C" char* __wrap_getenv(const char* name) {
  char* value = __real_getenv(name);
  if (value != nullptr) NoteRead(value - std::string_view(name).size() - 1);
  if (!state.made() || state->asked.contains(name)) return value;
  state->asked.emplace(name);
  if (value == nullptr && !state->had.contains(name)) Warn(name, abi::Warn::Kind::kVariable);
  return value;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest
