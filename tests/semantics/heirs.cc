// Siblings that each use large state in some random way, and so inherit each other's slabs.   heirs SEED [marks]
//
// Its plain build, in which a child is a process, is the model. With `marks` it prints some of those too.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#ifdef __TINE__
#include <tine/tine.h>
#endif

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <span>

namespace {

using Word = std::uint64_t;
using Words = std::span<Word>;

constexpr std::size_t kMibWords = (1 << 20) / sizeof(Word);
constexpr std::size_t kChildren = 10;
constexpr Word kMarksOffset = 0x4085'cfff'0000;  // As in abi/layout.h.

bool shows_marks = false;

Word Mix(Word x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

Words Map(std::size_t words) {
  void* memory = mmap(nullptr, words * sizeof(Word), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return {static_cast<Word*>(memory), words};
}

Word Sum(Words memory, bool with_marks) {
  Word sum = 0;
  for (std::size_t i = 0; i < memory.size(); ++i) sum += memory[i] * (2 * i + 1);
  for (std::size_t i = 0; with_marks && i < memory.size(); i += 61) {
    sum += *static_cast<volatile Word*>(&memory[i] + kMarksOffset / sizeof(Word)) * (2 * i + 1);
  }
  return sum;
}

// It leaves most words alone, so whatever an earlier task left in them would show.
void Write(Words memory, Word random) {
  const std::size_t stride = 3 + random % 6;
  for (std::size_t i = (random >> 8) % stride; i < memory.size(); i += stride) {
    if ((random >> 16) % 2 == 0) {
      memory[i] = random + i;
    } else {
      asm volatile("movq %1, (%0)" : : "r"(&memory[i]), "r"(random + i) : "memory");
    }
  }
}

void UseOwnMemory(Word random) {
  for (Word turn = 0; turn <= random % 2; ++turn) {
    const Word now = Mix(random + turn);
    const Words own = Map((20 + now % 16) * kMibWords);
    Write(own, Mix(now));
    std::printf("%016lx\n", Sum(own, shows_marks));
    if ((now >> 8) % 2 == 0) munmap(own.data(), own.size_bytes());
  }
}

// Sixteen words of each page.
void WriteColumn(Words table, std::size_t child, Word random) {
  for (std::size_t row = 0; row < table.size(); row += 512) {
    for (std::size_t k = 0; k < 16; ++k) table[row + 48 * child + k] = random + row + k;
  }
}

void Fork([[maybe_unused]] bool keeps, auto child) {
#ifdef __TINE__
  tine::parallel_for(kChildren, child, {.keep = keeps ? tine::everything() : tine::only()});
#else
  for (std::size_t i = 0; i < kChildren; ++i) {
    std::fflush(stdout);
    if (fork() == 0) child(i), std::exit(0);
    wait(nullptr);
  }
#endif
}

}  // namespace

int main(int argc, char** argv) {
  const Word seed = Mix(std::atoi(argv[1]));
  shows_marks = argc > 2;
  Fork(/*keeps=*/false, [&](std::size_t child) { UseOwnMemory(Mix(seed + child)); });

  const Words table = Map(100 * kMibWords);
  Write(table.subspan(seed % 90 * kMibWords, 10 * kMibWords), seed);
  Fork(/*keeps=*/true, [&](std::size_t child) {
    WriteColumn(table, child, Mix(seed - child));
    std::printf("%016lx\n", Sum(table, shows_marks));
  });
#ifndef __TINE__
  for (std::size_t child = 0; child < kChildren; ++child) WriteColumn(table, child, Mix(seed - child));  // The joins.
#endif
  std::printf("%016lx\n", Sum(table, /*with_marks=*/false));
}
