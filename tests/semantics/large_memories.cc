// Does random things to a large dense memory and a huge sparse one, and prints what it finds there.   large_memories
// SEED [marks]
//
// Its plain build is the model: there a child that keeps everything is a call, and one that keeps nothing is a process.
// With `marks` it prints some of those too, which no plain build has.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#ifdef __TINE__
#include <tine/tine.h>
#endif

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>

namespace {

using Word = std::uint64_t;
using Words = std::span<Word>;

constexpr std::size_t kPageWords = 512;
constexpr std::size_t kDenseWords = (80 << 20) / sizeof(Word);
constexpr std::size_t kSparseWords = (1ULL << 40) / sizeof(Word);
constexpr Word kSparseCells = 1500;
constexpr Word kMarksOffset = 0x4085'cfff'0000;  // As in abi/layout.h.

Words dense;
Words sparse;
bool shows_marks = false;

Word Mix(Word x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

Words Map(std::size_t words, Word* at = nullptr) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (at != nullptr ? MAP_FIXED : 0);
  return {static_cast<Word*>(mmap(at, words * sizeof(Word), PROT_READ | PROT_WRITE, flags, -1, 0)), words};
}

void StoreUnmarked(Word* place, Word value) { asm volatile("movq %1, (%0)" : : "r"(place), "r"(value) : "memory"); }
Word* MarksOf(Word& word) { return &word + kMarksOffset / sizeof(Word); }
Word& SparseCell(Word index) { return sparse[Mix(index) % sparse.size()]; }

void Fork(std::size_t count, bool keeps, auto child) {
#ifdef __TINE__
  tine::parallel_for(count, child, {.keep = keeps ? tine::everything() : tine::only()});
#else
  for (std::size_t i = 0; i < count; ++i) {
    std::fflush(stdout);
    if (keeps) {
      child(i);
    } else if (fork() == 0) {
      child(i);
      std::exit(0);
    }
    wait(nullptr);
  }
#endif
}

class Task {
 public:
  Task(Word seed, int depth) : state_(Mix(seed)), depth_(depth) {}

  void Run() {
    if (depth_ < 2) GrowMemory();
    for (int step = 0; step < (depth_ == 0 ? 12 : 8); ++step) Step();
    for (std::size_t i = 0; i < dense.size(); ++i) seen_ += dense[i] * (2 * i + 1);
    for (Word cell = 0; cell < kSparseCells; ++cell) See(SparseCell(cell));
    for (std::size_t i = 0; i < grown_.size(); ++i) seen_ += grown_[i] * (2 * i + 1);
    for (std::size_t i = 0; i < grown_.size(); i += kPageWords) See(grown_[i]);
    std::printf("%d %016lx\n", depth_, seen_);
  }

  // Siblings write the same few cells, so each would see what was not put back after the last.
  void RunBriefly() {
    for (int poke = 0; poke < 1500; ++poke) {
      Word& cell = poke % 2 == 0 ? dense[Mix(Below(1500)) % dense.size()] : SparseCell(kSparseCells - 100 + Below(900));
      See(cell);
      Change(cell, Below(2) == 0);
    }
    if (Below(4) == 0) Step();
    std::printf("%016lx\n", seen_);
  }

 private:
  Word Below(Word bound) { return Mix(++state_) % bound; }

  // Mostly long.
  Words AnyPages(Words memory) {
    const std::size_t pages = memory.size() / kPageWords;
    const std::size_t count = Below(3) == 0 ? 1 + Below(600) : pages - Below(pages / 2);
    return memory.subspan(Below(pages - count + 1) * kPageWords, count * kPageWords);
  }

  void See(Word& word) {
    seen_ = Mix(seen_ + word);
    if (shows_marks) seen_ += *static_cast<volatile Word*>(MarksOf(word));
  }

  void Change(Word& word, bool is_marked) {
    const Word value = word + Below(3);
    is_marked ? void(word = value) : StoreUnmarked(&word, value);
  }

  // As a deque of zeros does: in order, thinly, and with next to no change.
  void GrowMemory() {
    const Word random = Mix(state_);
    grown_ = Map((12 + random % 32) * 256 * kPageWords);
    const std::size_t stride = (1 + (random >> 8) % 4) * kPageWords;
    for (std::size_t i = 0; i < grown_.size(); i += stride) {
      Mix(random + i) % 512 == 0 ? void(grown_[i] = i % 3) : StoreUnmarked(&grown_[i], Mix(i) % 16 == 0 ? i : 0);
    }
  }

  void PassThroughFile() {
    constexpr std::size_t kMostWords = 40'000;
    const int file = memfd_create("", 0);
    const std::size_t size_bytes = Below(kMostWords) * sizeof(Word);
    seen_ += write(file, &dense[Below(dense.size() - kMostWords)], size_bytes);
    seen_ += pread(file, &dense[Below(dense.size() - kMostWords)], size_bytes, 0);
    close(file);
  }

  void Step() {
    const bool is_marked = Below(2) == 0;
    const Words some = AnyPages(dense);
    const Words any = Below(2) == 0 ? some : AnyPages(sparse);
    switch (Below(16)) {
      case 0:
        std::ranges::generate(some, [value = Below(100)]() mutable { return ++value; });
        break;
      case 1:
        for (std::size_t i = some.size(); i > 0; i -= 8) Change(some[i - 1], is_marked);
        break;
      case 2:
        for (std::size_t i = 0; i < some.size(); i += kPageWords) Change(some[i + 100], is_marked);
        break;
      case 3:
        std::memset(some.data(), 0, some.size_bytes());
        break;
      case 4:
        for (int poke = 0; poke < 2000; ++poke) Change(some[Below(some.size())], is_marked);
        break;
      case 5:
      case 6:
        for (Word poke = 0; poke < 2 * kSparseCells; ++poke) Change(SparseCell(Below(kSparseCells)), is_marked);
        break;
      case 7:
        madvise(any.data(), any.size_bytes(), MADV_DONTNEED);
        break;
      case 8:
        Map(any.size(), any.data());
        break;
      case 9:
        mprotect(any.data(), any.size_bytes(), PROT_READ);
        for (int look = 0; look < 100; ++look) See(any[Below(any.size())]);
        mprotect(any.data(), any.size_bytes(), PROT_READ | PROT_WRITE);
        break;
      case 10:
        PassThroughFile();
        break;
      case 11:
        for (int look = 0; look < 100; ++look) See(some[Below(some.size())]);
        if (shows_marks) StoreUnmarked(MarksOf(any[0]), 0x1234);
        break;
      case 12:
      case 13:
        if (depth_ > 0) break;
        Fork(7, /*keeps=*/false, [seed = Below(1'000'000)](std::size_t i) { Task(seed + i, 2).RunBriefly(); });
        break;
      default:
        if (depth_ == 2 || (depth_ == 1 && Below(8) != 0)) break;
        Fork(is_marked ? 1 : 2, is_marked,
             [seed = Below(1'000'000), depth = depth_](std::size_t i) { Task(seed + i, depth + 1).Run(); });
    }
  }

  Word state_;
  int depth_;
  Words grown_;
  Word seen_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  shows_marks = argc > 2;
  dense = Map(kDenseWords);
  sparse = Map(kSparseWords);
  Task(std::strtoull(argv[1], nullptr, 10), 0).Run();
}
