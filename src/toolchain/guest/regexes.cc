#include "toolchain/guest/regexes.h"

#include <regex.h>

#include <cstdlib>
#include <cstring>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/task.h"

// Weak, so that they draw nothing into a program.
extern "C" {
[[gnu::weak]] int __real_regcomp(regex_t* regex, const char* pattern, int flags);
[[gnu::weak]] int __real_regexec(const regex_t* regex, const char* text, size_t count, regmatch_t* matches, int flags);
[[gnu::weak]] int __regcomp(regex_t* regex, const char* pattern, int flags);
[[gnu::weak]] void __regfree(regex_t* regex);
}

namespace tine::guest {
namespace {

// The allocation that regex_t::fastmap points to, made longer, so that it is merged and freed with the rest.
// The pattern follows.
struct Source {
  char fastmap[256];
  const void* automaton;             // re_compile_pattern makes none of these, and may replace what regcomp made.
  std::size_t most_character_bytes;  // Of the locale.
  int flags;

  char* pattern() { return reinterpret_cast<char*>(this + 1); }
};

// A program may bring another library's functions of these names, with another regex_t.
bool IsGlibcs() {
  auto* real = __real_regcomp;
  asm("" : "+r"(real));  // The compiler takes two functions for different.
  return real != nullptr && real == __regcomp;
}

void KeepSource(regex_t& regex, const char* pattern, int flags) {
  const std::size_t size_bytes = std::strlen(pattern) + 1;
  auto* source = static_cast<Source*>(std::realloc(regex.fastmap, sizeof(Source) + size_bytes));
  if (source == nullptr) return;
  regex.fastmap = source->fastmap;
  source->automaton = regex.buffer;
  source->most_character_bytes = MB_CUR_MAX;
  source->flags = flags;
  std::memcpy(source->pattern(), pattern, size_bytes);
}

// Null if it needs none, or none can be made. The original then serves, and at worst conflicts.
const regex_t* CopyOf(const regex_t& regex) {
  const Address automaton = AddressOf(regex.buffer);
  if (task.is_root() || task.heap.Owns(automaton) || !task.Keeps(automaton)) return nullptr;
  auto* source = reinterpret_cast<Source*>(regex.fastmap);
  if (AllocatedBytesAt(AddressOf(source)) <= sizeof(Source) || source->automaton != regex.buffer ||
      source->most_character_bytes != MB_CUR_MAX) {
    return nullptr;
  }
  // An inherited object's address is never used again by this task.
  const auto [entry, is_new] = task.regex_copies->try_emplace(automaton);
  if (!is_new || __regcomp(&entry->second, source->pattern(), source->flags) == 0) return &entry->second;
  task.regex_copies->erase(entry);
  return nullptr;
}

}  // namespace

void FreeRegexCopies() {
  if (!task.regex_copies.made()) return;
  for (auto& [automaton, copy] : *task.regex_copies) __regfree(&copy);
}

extern "C" {

int __wrap_regcomp(regex_t* regex, const char* pattern, int flags) {
  const CountedAllocations counted;
  const int error = __real_regcomp(regex, pattern, flags);
  if (error == 0 && IsGlibcs()) KeepSource(*regex, pattern, flags);
  return error;
}

int __wrap_regexec(const regex_t* regex, const char* text, size_t count, regmatch_t* matches, int flags) {
  const CountedAllocations counted;
  const regex_t* copy = IsGlibcs() ? CopyOf(*regex) : nullptr;
  return __real_regexec(copy != nullptr ? copy : regex, text, count, matches, flags);
}

}  // extern "C"
}  // namespace tine::guest
