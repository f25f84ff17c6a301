// Simulated memories, as benches use them. Each test prints one checksum.
//
//   memories SHAPE MIB alone TEST     one test, as from a list. It calls tine_branch() once the memory is set up
//   memories SHAPE MIB HOW TESTS      forks the tests. They keep `nothing`, their `result`, or `everything`
//
// A plain build forks with fork(2), WORKERS at a time if that is given after TESTS.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#ifdef __TINE__
#include <tine/tine.h>
#endif

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

extern "C" [[gnu::weak]] void tine_branch();  // NOLINT: older releases have none.

namespace {

using Word = std::uint64_t;
using Memory = std::span<Word>;
using Test = std::function<Word(Word seed)>;

constexpr std::size_t kPageWords = 512;

Word Mix(Word x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

Memory Map(std::size_t words, Word* at = nullptr) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (at != nullptr ? MAP_FIXED : 0);
  void* pages = mmap(at, words * sizeof(Word), PROT_READ | PROT_WRITE, flags, -1, 0);
  if (pages == MAP_FAILED) std::abort();
  return {static_cast<Word*>(pages), words};
}

Memory Fill(Memory memory, Word seed) {
  for (Word& word : memory) word = Mix(++seed);
  return memory;
}

Word Poke(Memory memory, Word seed, Word count) {
  Word sum = 0;
  for (Word k = 0; k < count; ++k) {
    const Word random = Mix((seed + 1) << 32 | k);
    sum += memory[random % memory.size()] += random;
  }
  return sum;
}

Word Add(Memory memory, Word seed) {
  Word sum = 0;
  for (Word& word : memory) sum += word += seed + 1;
  return sum;
}

// Ten million random writes: after a fill, to fresh memory, and to what was filled before the tests began.
constexpr Word kManyPokes = 10'000'000;

Test Filled(std::size_t words) {
  return [=](Word seed) {
    std::vector<Word> state(words);
    return Poke(Fill(state, seed), seed, kManyPokes);
  };
}

Test Fresh(std::size_t words) {
  return [=](Word seed) {
    const Memory memory = Map(words);
    const Word sum = Poke(memory, seed, kManyPokes);
    munmap(memory.data(), memory.size_bytes());
    return sum;
  };
}

// A table of pages, each made when it is first written.
Test Paged(std::size_t words) {
  return [=](Word seed) {
    std::vector<std::vector<Word>> pages(words / kPageWords);
    Word sum = 0;
    for (Word k = 0; k < kManyPokes; ++k) {
      const Word random = Mix((seed + 1) << 32 | k);
      std::vector<Word>& page = pages[random / kPageWords % pages.size()];
      page.resize(kPageWords);
      sum += page[random % kPageWords] += random;
    }
    return sum;
  };
}

Test Inherited(std::size_t words) {
  return [memory = Fill(Map(words), 0)](Word seed) { return Poke(memory, seed, kManyPokes); };
}

// Ten thousand scattered stores; and as many again after each reset of the memory.
constexpr Word kFewPokes = 10'000;

Test Scattered(std::size_t words) {
  return [memory = Map(words)](Word seed) { return Poke(memory, seed, kFewPokes); };
}

Test Loaded(std::size_t words) {
  const Memory memory = Map(words);
  Poke(memory, 1 << 20, kFewPokes);
  return [=](Word seed) { return Poke(memory, seed, kFewPokes); };
}

Test Resetting(std::size_t words, Memory (*reset)(Memory)) {
  return [first = Map(words), reset](Word seed) {
    Memory memory = first;
    Word sum = 0;
    for (int round = 0; round < 3; ++round) {
      sum = Mix(sum) + Poke(memory, seed, kFewPokes);
      memory = reset(memory);
    }
    return sum;
  };
}

Test Cleared(std::size_t words) {
  return Resetting(words,
                   [](Memory memory) { return madvise(memory.data(), memory.size_bytes(), MADV_DONTNEED), memory; });
}

Test Replaced(std::size_t words) {
  return Resetting(words, [](Memory memory) { return Map(memory.size(), memory.data()); });
}

Test Remapped(std::size_t words) {
  return Resetting(words, [](Memory memory) { return munmap(memory.data(), memory.size_bytes()), Map(memory.size()); });
}

// Short tests that each change a tenth of a warm memory: scattered pages, another stretch, and the same stretch.
Test Pages(std::size_t words) {
  return [memory = Fill(Map(words), 0)](Word seed) {
    Word sum = 0;
    for (std::size_t first = 0; first + 10 <= memory.size() / kPageWords; first += 10) {
      sum += Add(memory.subspan((first + Mix(seed << 32 | first) % 10) * kPageWords, kPageWords), seed);
    }
    return sum;
  };
}

Test Stretch(std::size_t words) {
  return [memory = Fill(Map(words), 0), tenth = words / 10](Word seed) {
    return Add(memory.subspan(Mix(seed) % 10 * tenth, tenth), seed);
  };
}

Test Same(std::size_t words) {
  return [memory = Fill(Map(words), 0)](Word seed) { return Add(memory.first(memory.size() / 10), seed); };
}

// Nearly all the work is in loading it.
Test Image(std::size_t words) {
  return [memory = Fill(Map(words), 0)](Word seed) { return memory[Mix(seed) % memory.size()]; };
}

void Print(Word checksum) { std::printf("%016lx\n", checksum); }

#ifdef __TINE__

void ForkTests(const Test& test, const std::string& kept, std::size_t tests, std::size_t /*workers*/) {
  if (kept == "nothing")
    return tine::parallel_for(tests, [&](std::size_t i) { Print(test(i)); }, {.keep = tine::only()});
  std::vector<Word> results(tests);
  tine::parallel_for(tests, [&](std::size_t i) { results[i] = test(i); },
                     {.keep = kept == "result" ? tine::only(results) : tine::everything()});
  for (const Word result : results) Print(result);
}

// Tests that branch cannot differ in their arguments.
Word BranchAndChooseSeed(Word test) {
  if (tine_branch != nullptr) tine_branch();
  return test != 0 ? test : tine::io::random();
}

#else

void ForkTests(const Test& test, const std::string& /*kept*/, std::size_t tests, std::size_t workers) {
  void* shared = mmap(nullptr, tests * sizeof(Word), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const Memory results(static_cast<Word*>(shared), tests);
  for (std::size_t worker = 0; worker < workers; ++worker) {
    if (fork() != 0) continue;
    for (std::size_t i = worker; i < tests; i += workers, wait(nullptr)) {
      if (fork() == 0) results[i] = test(i), _exit(0);
    }
    _exit(0);
  }
  while (wait(nullptr) > 0) continue;
  for (const Word result : results) Print(result);
}

Word BranchAndChooseSeed(Word test) { return test; }

#endif

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, Test (*)(std::size_t)> shapes = {
      {"filled", Filled},       {"fresh", Fresh},         {"paged", Paged},     {"loaded", Loaded},
      {"inherited", Inherited}, {"scattered", Scattered}, {"cleared", Cleared}, {"replaced", Replaced},
      {"remapped", Remapped},   {"pages", Pages},         {"stretch", Stretch}, {"same", Same},
      {"image", Image}};
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() < 4 || !shapes.contains(words[0]))
    return std::fputs("usage: memories SHAPE MIB HOW TESTS\n", stderr), 2;
  const Test test = shapes.at(words[0])((std::stoull(words[1]) << 20) / sizeof(Word));
  if (words[2] == "alone") {
    Print(test(BranchAndChooseSeed(std::stoull(words[3]))));
  } else {
    ForkTests(test, words[2], std::stoull(words[3]), words.size() > 4 ? std::stoull(words[4]) : 1);
  }
}
