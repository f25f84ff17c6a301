// Usage: SCRATCH-FOLDER FIRST-SEED COUNT. For each seed, a random tree of tasks writes and renames two scratch files
// that its top has open. Prints the size that each has in the end, or why Tine refused that seed.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <random>
#include <string>

#include "forks_or_calls.h"

namespace {

std::string scratch, seed_name;
std::array<int, 2> descriptors;

// The last is an output.
constexpr int kNames = 4;
std::string NameOf(int file, int which) {
  return (which == kNames - 1 ? "" : scratch + "/") + seed_name + "-" + std::to_string(file) + "-" +
         std::to_string(which);
}

std::string PresentName(int file) {
  for (int which = 0; which < kNames; ++which) {
    if (access(NameOf(file, which).c_str(), F_OK) == 0) return NameOf(file, which);
  }
  return "lost";
}

int Open(int file) { return open(PresentName(file).c_str(), O_RDWR | O_APPEND); }

void Rename(int file, int which) {
  if (PresentName(file) != NameOf(file, kNames - 1))
    std::rename(PresentName(file).c_str(), NameOf(file, which).c_str());
}

// The parent stores to a mapping, writes or does nothing while its child renames.
void RenameBeside(int file, std::mt19937& random) {
  const auto how = random() % 4;
  const auto which = static_cast<int>(random() % kNames);
  if (PresentName(file) == NameOf(file, kNames - 1)) return;
  void* mapped = how == 0 ? mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, descriptors[file], 0) : nullptr;
  Children(
      1, true, [=](std::size_t) { Rename(file, which); },
      [&] {
        if (how == 0) *static_cast<char*>(mapped) = 'm';
        if (how == 1) write(descriptors[file], "w", 1);
      });
  if (how == 0) munmap(mapped, 1);
}

void Task(unsigned seed, int depth) {
  std::mt19937 random(seed);
  for (auto steps = 1 + random() % 4; steps > 0; --steps) {
    const auto file = static_cast<int>(random() % descriptors.size());
    const auto choice = random() % 9, next = random();
    if (choice < 3 && depth < 2) Children(1, true, [=](std::size_t) { Task(next, depth + 1); }, [] {});
    if (choice == 3 || choice == 4) Rename(file, static_cast<int>(next % kNames));
    if (choice == 5) write(descriptors[file], &"abc"[next % 3], 1);
    if (choice == 6 && depth == 0) close(descriptors[file]), descriptors[file] = Open(file);
    if (choice == 6 && depth > 0) AbortTask();
    if (choice == 7) RenameBeside(file, random);
  }
}

void Top(unsigned seed) {
  seed_name = std::to_string(seed);
  for (int file = 0; file < 2; ++file) {
    descriptors[file] = open(NameOf(file, 0).c_str(), O_RDWR | O_APPEND | O_CREAT, 0644);
    write(descriptors[file], "0", 1);
  }
  Task(seed, 0);
  Task(~seed, 0);
  std::string sizes;
  for (int file = 0; file < 2; ++file) {
    struct stat status = {};
    close(descriptors[file]);
    stat(PresentName(file).c_str(), &status);
    sizes += " " + PresentName(file).substr(PresentName(file).rfind('-') + 1) + ":" + std::to_string(status.st_size);
  }
  std::printf("%u%s\n", seed, sizes.c_str());
}

}  // namespace

int main(int, char** argv) {
  scratch = argv[1];
  const int first = std::stoi(argv[2]);
  for (int seed = first; seed < first + std::stoi(argv[3]); ++seed) {
    try {
      Children(1, false, [=](std::size_t) { Top(seed); }, [] {});
    } catch (const std::exception& refusal) {
      std::printf("%d refused: %s\n", seed, refusal.what());
    }
  }
}
