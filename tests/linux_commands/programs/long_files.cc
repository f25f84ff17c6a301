// long_files SEED STEPS: random calls on a few files that are far longer than the kernel keeps in memory, and on
// private memory of every kind, in several processes. It prints what it reads, and so must print the same on Linux.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <span>
#include <string>
#include <tuple>
#include <vector>

namespace {

constexpr std::uint64_t kPage = 4096, kPiece = 256 << 10, kMostFileBytes = 48 << 20;
constexpr int kFiles = 4;

std::mt19937_64 draws;

std::uint64_t Below(std::uint64_t limit) { return draws() % limit; }

// Often at the edge of a piece, or just beside it.
std::uint64_t DrawPlace(std::uint64_t limit) {
  const std::uint64_t place = Below(limit);
  return Below(2) == 0 ? place : std::max<std::uint64_t>(place / kPiece * kPiece + Below(3), 1) - 1;
}
std::uint64_t DrawSize() { return 1 + DrawPlace(std::uint64_t{1} << Below(26)); }

std::uint64_t HashOf(std::span<const char> bytes) {
  return std::hash<std::string_view>()(std::string_view(bytes.data(), bytes.size()));
}

std::string NameOf(std::uint64_t number) { return "f" + std::to_string(number); }

long Write(int file, std::uint64_t offset, std::uint64_t size) {
  std::vector<std::uint64_t> words(size / 8 + 1);
  if (std::uint64_t word = draws(); Below(8) != 0)
    std::ranges::generate(words, [&] { return word += 0x9e37'79b9'7f4a'7c15; });
  return pwrite(file, words.data(), size, static_cast<off_t>(offset));
}

std::uint64_t Read(int file, std::uint64_t offset, std::uint64_t size) {
  std::vector<char> bytes(size);
  bytes.resize(pread(file, bytes.data(), size, static_cast<off_t>(offset)));
  return HashOf(bytes);
}

std::uint64_t UseMapped(int file, std::uint64_t size) {
  if (size == 0) return 0;
  auto* const bytes = static_cast<char*>(
      mmap(nullptr, size, PROT_READ | PROT_WRITE, Below(2) == 0 ? MAP_SHARED : MAP_PRIVATE, file, 0));
  for (int i = 0; i < 100; ++i) bytes[Below(size)] = static_cast<char>(i);
  const std::uint64_t hash = HashOf({bytes, size});
  munmap(bytes, size);
  return hash;
}

std::uint64_t UseFile(int file, const std::string& name) {
  const auto size = static_cast<std::uint64_t>(lseek(file, 0, SEEK_END));
  const std::uint64_t kind = Below(40), place = DrawPlace(kMostFileBytes), count = DrawSize();
  if (kind < 8) return size < kMostFileBytes ? Write(file, size, 1 + DrawPlace(kMostFileBytes / 2)) : 0;
  if (kind < 18) return Write(file, place, count);
  if (kind < 30) return Read(file, place, count);
  if (kind < 33) return ftruncate(file, static_cast<off_t>(place));
  if (kind < 36)
    return fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(place),
                     static_cast<off_t>(count));
  if (kind == 36) return UseMapped(file, size);
  if (kind == 37) return rename(name.c_str(), NameOf(Below(kFiles)).c_str());
  if (kind == 38) return link(name.c_str(), NameOf(Below(kFiles + 1)).c_str());
  return unlink(name.c_str());
}

// Pages of zeros and of a file, which are written, hidden and discarded.
class Pages {
 public:
  Pages() {
    const int file = open("/proc/self/exe", O_RDONLY);
    std::ignore = mmap(bytes_, kCount / 2 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, file, 0);
    close(file);
  }

  std::uint64_t Use() {
    const std::uint64_t first = Below(kCount), size = (1 + Below(std::min<std::uint64_t>(kCount - first, 40))) * kPage;
    char* const at = bytes_ + first * kPage;
    mprotect(at, size, PROT_READ | PROT_WRITE);
    const std::uint64_t hash = HashOf({at, size});
    if (Below(8) == 0) madvise(at, size, MADV_DONTNEED);
    if (Below(8) == 0) std::fill_n(at, size, 0);
    if (Below(8) == 0)
      std::ignore = mmap(at, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    else
      for (int i = 0; i < 5; ++i) at[Below(size)] = static_cast<char>(draws());
    if (Below(2) == 0) mprotect(at, size, Below(2) == 0 ? PROT_NONE : PROT_READ);
    return hash;
  }

 private:
  static constexpr std::uint64_t kCount = 256;
  char* bytes_ = static_cast<char*>(mmap(nullptr, kCount* kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
};

void TakeSteps(Pages& pages, int steps) {
  for (int step = 0; step < steps; ++step) {
    const std::string name = NameOf(Below(kFiles));
    const int file = open(name.c_str(), O_RDWR | O_CREAT, 0644);
    const std::uint64_t of_file = UseFile(file, name);
    close(file);
    dprintf(STDOUT_FILENO, "%s %lx %lx\n", name.c_str(), of_file, pages.Use());
    if (Below(20) != 0) continue;
    const std::uint64_t seed = draws();
    if (fork() == 0) {
      draws.seed(seed);
      TakeSteps(pages, 8);
      _exit(0);
    }
    wait(nullptr);
  }
}

}  // namespace

int main(int /*count*/, char** arguments) {
  draws.seed(std::stoi(arguments[1]));
  Pages pages;
  TakeSteps(pages, std::stoi(arguments[2]));
}
