// Tasks that take, write, resize and free large memory at random, and of which some fail in the middle of writing.
//
//   tenants SEED MIB [uninitialised | endless | crash | leak]
//
// Its plain build, in which a child is a process, is the model. With `uninitialised` it also prints what only Tine
// defines. With each of the other words, the run never comes to a good end.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#ifdef __TINE__
#include <tine/tine.h>
#endif

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string_view>

namespace {

using Word = std::uint64_t;
using Words = std::span<Word>;

constexpr std::size_t kPageWords = 512;
constexpr std::size_t kMibWords = 256 * kPageWords;
constexpr std::size_t kChildren = 8;

std::size_t most_words = 0;
std::string_view mode;

struct Random {
  Word state;

  Word operator()() {
    Word x = state += 0x9e3779b97f4a7c15;
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
    return x ^ (x >> 31);
  }
  std::size_t Pages() { return ((*this)() % (most_words / kPageWords / 2) + most_words / kPageWords / 2) * kPageWords; }
};

Words Map(std::size_t words, void* at = nullptr) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (at != nullptr ? MAP_FIXED : 0);
  return {static_cast<Word*>(mmap(at, words * sizeof(Word), PROT_READ | PROT_WRITE, flags, -1, 0)), words};
}

[[gnu::noinline]] void Show(Words memory, std::size_t stride = 1) {
  asm volatile("" : : "r"(memory.data()) : "memory");
  Word sum = 0;
  for (std::size_t i = 0; i < memory.size(); i += stride) sum += memory[i] * (2 * i + 1);
  std::printf("%016lx\n", sum);
  std::fflush(stdout);
}

// Most ways leave words alone, so whatever another task had left in them would show.
void Write(Words memory, Random& random) {
  const Word value = random() | 1;
  const Word way = random() % 6;
  if (way == 0) std::memset(memory.data(), random() % 2 == 0 ? 0 : static_cast<int>(value), memory.size_bytes());
  const std::size_t stride = way == 1 ? 300 + random() % 900 : 2 + random() % 14;
  for (std::size_t i = random() % stride; i < memory.size(); i += stride) {
    if (way == 2) {
      asm volatile("movq %1, (%0)" : : "r"(&memory[i]), "r"(value + i) : "memory");
    } else {
      memory[i] += value + i;
    }
  }
}

template <class F>
void Fork(std::size_t children, [[maybe_unused]] bool keeps, F child) {
  std::fflush(stdout);
#ifdef __TINE__
  tine::fork_each(children, child, {.keep = keeps ? tine::everything() : tine::only()}).join_all();
#else
  for (std::size_t i = 0; i < children; ++i) {
    if (fork() == 0) child(i), _exit(0);
    wait(nullptr);
  }
#endif
}

Words Reshape(Words memory, Random& random) {
  const std::size_t pages = memory.size() / kPageWords;
  const std::size_t first = random() % pages;
  const Words part = memory.subspan(first * kPageWords, (1 + random() % (pages - first)) * kPageWords);
  switch (random() % 5) {
    case 0:
      madvise(part.data(), part.size_bytes(), MADV_DONTNEED);
      return memory;
    case 1:
      Map(part.size(), part.data());
      return memory;
    case 2: {
      const std::size_t words = random.Pages();
      return {static_cast<Word*>(mremap(memory.data(), memory.size_bytes(), words * sizeof(Word), MREMAP_MAYMOVE)),
              words};
    }
    case 3:
      Fork(2, /*keeps=*/false, [memory, part, seed = random()](std::size_t i) {
        Random own{seed + i};
        Write(part, own);
        Show(memory);
      });
      return memory;
    default:
      munmap(memory.data(), memory.size_bytes());
      return Map(random.Pages());
  }
}

[[gnu::noinline]] void UseStack(Random& random) {
  Word frame[4 * kMibWords];
  if (mode == "uninitialised") Show(frame);
  std::memset(frame, 0, sizeof frame);
  Write(frame, random);
  Show(frame);
}

void UseHeap(Random& random) {
  const std::size_t words = random.Pages();
  if (mode == "uninitialised") {
    const Words raw(static_cast<Word*>(std::malloc(words * sizeof(Word))), words);
    Write(raw, random);
    Show(raw);
    std::free(raw.data());
  }
  const Words memory(static_cast<Word*>(std::calloc(words, sizeof(Word))), words);
  Write(memory, random);
  Show(memory);
  if (random() % 2 == 0) std::free(memory.data());
}

void UseSparseArray(Random& random) {
  constexpr std::size_t kStride = 4 * kMibWords + 8;
  const Words memory = Map(1024 * kMibWords);
  for (int i = 0; i < 100; ++i) memory[random() % (memory.size() / kStride) * kStride] += random();
  Show(memory, kStride);
  munmap(memory.data(), memory.size_bytes());
}

void UseMapping(Random& random) {
  Words memory = Map(random.Pages());
  Write(memory, random);
  memory = Reshape(memory, random);
  Write(memory, random);
  Show(memory);
  if (random() % 2 == 0) munmap(memory.data(), memory.size_bytes());
}

void UseOwnMemory(Random& random) {
  constexpr void (*kUses[])(Random&) = {UseStack, UseHeap, UseSparseArray, UseMapping, UseMapping, UseMapping};
  for (int turn = 0; turn < 2; ++turn) kUses[random() % std::size(kUses)](random);
}

bool Fails(Word seed) { return Random{seed}() % 4 == 0; }

// Sixteen words of each page.
void WriteColumn(Words table, std::size_t child, Word seed) {
  for (std::size_t row = 0; row < table.size(); row += kPageWords) {
    for (std::size_t k = 0; k < 16; ++k) table[row + 48 * child + k] = seed + row + k;
  }
}

void Child(Words table, std::size_t child, Word seed) {
  Random random{seed + 1};
  WriteColumn(Fails(seed) ? table.first(table.size() / kPageWords / 2 * kPageWords) : table, child, seed);
  UseOwnMemory(random);
  Show(table);
  if (Fails(seed)) random() % 2 == 0 ? std::abort() : __builtin_trap();
}

void EndBadly(Random& random) {
  std::puts("writing");
  std::fflush(stdout);
  for (Words memory = Map(most_words); mode != "crash" || random() % 4 != 0; Write(memory, random)) {
    if (mode == "leak") memory = Map(most_words);
  }
  std::abort();
}

}  // namespace

int main(int argc, char** argv) {
  Random random{std::strtoull(argv[1], nullptr, 10) << 32};
  most_words = std::strtoull(argv[2], nullptr, 10) * kMibWords;
  mode = argc > 3 ? argv[3] : "";
  const Words table = Map(2 * most_words);
  Write(table.subspan(random.Pages(), random.Pages()), random);
  for (int round = 0; round < 2; ++round) {
    const Word seed = random();
    Fork(kChildren, /*keeps=*/round == 1, [&](std::size_t child) { Child(table, child, seed + 2 * child); });
#ifndef __TINE__
    for (std::size_t child = 0; round == 1 && child < kChildren; ++child) {  // The joins.
      if (!Fails(seed + 2 * child)) WriteColumn(table, child, seed + 2 * child);
    }
#endif
    if (!mode.empty() && mode != "uninitialised") EndBadly(random);
    UseOwnMemory(random);
    Show(table);
  }
}
