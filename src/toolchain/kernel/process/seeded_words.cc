#include "toolchain/kernel/process/seeded_words.h"

#include <algorithm>
#include <map>
#include <set>

#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"

namespace tine::kernel {
namespace {

constexpr std::size_t kMostKept = 1000;

struct Seen {
  std::string seed = Text(launch().seed);
  std::set<std::string> words, plusargs;
  std::map<std::uint64_t, InodePointer> outputs;  // By number.
  std::set<std::string> paths;                    // Those with the seed, of the outputs and of their new folders.
};

Seen& State() {
  static Seen seen;
  return seen;
}

bool IsWatched() { return (launch().options & abi::command::kHasSeedInWords) != 0; }

void AddPathsOf(const Inode& output) {
  Seen& seen = State();
  for (const Inode* inode = &output; inode != nullptr; inode = inode->parent.get()) {
    if (inode->is_folder() && !inode->is_new) break;
    if (const std::string path = inode->Path(); path.contains(seen.seed)) seen.paths.insert(path);
  }
}

// As a path would end, if it is one. What a variable stands for is not known.
std::string EndOfPath(std::string_view word, std::size_t seed_at) {
  if (const std::size_t variable = word.rfind('$', seed_at); variable != std::string_view::npos) {
    if (const std::size_t slash = word.find('/', variable); slash < seed_at) word.remove_prefix(slash);
  }
  while (word.starts_with("./")) word.remove_prefix(2);
  while (word.ends_with('/')) word.remove_suffix(1);
  return Text(word.starts_with('/') ? "" : "/", word);
}

bool NameOnlyOutputs(const std::set<std::string>& words) {
  Seen& seen = State();
  for (const auto& [number, inode] : seen.outputs) AddPathsOf(*inode);
  return std::ranges::all_of(words, [&](const std::string& word) {
    return std::ranges::any_of(seen.paths, [&](const std::string& path) { return path.ends_with(word); });
  });
}

}  // namespace

void NoteSeededWords(std::span<const std::string> texts) {
  if (!IsWatched()) return;
  constexpr std::string_view kBetweenWords = " \t\n\"'`;&|<>()=,";
  Seen& seen = State();
  for (const std::string_view text : texts) {
    for (std::size_t at = text.find(seen.seed); at != std::string_view::npos; at = text.find(seen.seed, at + 1)) {
      const std::size_t begin = text.find_last_of(kBetweenWords, at) + 1;
      const std::string_view word = text.substr(begin, text.find_first_of(kBetweenWords, at) - begin);
      // The seed alone is a value, whatever else is named so. And what is not kept counts as one.
      const bool is_value = word == seen.seed || seen.words.size() + seen.plusargs.size() >= kMostKept;
      const bool is_plusarg = text[text.find_last_of(" \t\n\"'", at) + 1] == '+';
      (is_plusarg ? seen.plusargs : seen.words).insert(is_value ? "\n" : EndOfPath(word, at - begin));
    }
  }
}

void NoteOutputOfSimulator(const InodePointer& inode) {
  if (!IsWatched() || State().outputs.size() >= kMostKept) return;
  if (State().outputs.emplace(inode->number, inode).second) AddPathsOf(*inode);
}

bool IsSeedOnlyInPlusargs() { return IsWatched() && NameOnlyOutputs(State().words); }

std::optional<std::string> OnlyUseOfSeed() {
  const Seen& seen = State();
  const std::set<std::string>& some = seen.words.empty() ? seen.plusargs : seen.words;
  if (some.empty() || !IsSeedOnlyInPlusargs() || !NameOnlyOutputs(seen.plusargs)) return std::nullopt;
  return std::string(BaseName(*some.begin()));
}

}  // namespace tine::kernel
