// Usage: FIRST-SEED COUNT. For each seed, a random tree of tasks shares three gzFiles: a plain one, a transparent one,
// and one behind a FILE.
#include <zlib.h>

#include <random>
#include <string>

#include "forks_or_calls.h"

namespace {

gzFile compressed, transparent, behind;
std::FILE* in_front;

void Write(gzFile file, std::mt19937& random) {
  const std::string line = std::to_string(random()) + "\n";
  switch (random() % 7) {
    case 0:
      return void(gzputs(file, line.c_str()));
    case 1:
      return void(gzprintf(file, "%s %.1f\n", line.c_str(), 0.5));
    case 2:
      return void(gzputc(file, line[0]));
    case 3:
      return void(gzfwrite(line.data(), 1, line.size(), file));
    case 4:
      gzputc(file, 0);  // Until zlib has its buffers, it fills a gap with stray bytes.
      return void(gzseek(file, 3, SEEK_CUR));
    case 5:
      return void(gzflush(file, random() % 2 == 0 ? Z_SYNC_FLUSH : Z_FINISH));
    default:
      for (int count = random() % 8 == 0 ? 3000 : 1; count > 0; --count) {
        const auto word = static_cast<unsigned>(random());
        gzwrite(file, &word, sizeof word);
      }
  }
}

void Task(unsigned seed, int depth) {
  std::mt19937 random(seed);
  for (auto steps = 2 + random() % 6; steps > 0; --steps) {
    const auto choice = random() % 12;
    if (choice < 3 && depth < 3) {
      const bool keeps_all = random() % 2 == 0;
      const auto first = static_cast<unsigned>(random());
      Children(keeps_all ? 1 : 1 + random() % 3, keeps_all, [=](std::size_t i) { Task(first + i, depth + 1); }, [] {});
    } else if (choice == 3 && depth > 0) {
      AbortTask();
    } else if (choice == 4) {
      std::fprintf(in_front, "%u\n", static_cast<unsigned>(random()));
    } else {
      Write(choice < 7 ? transparent : compressed, random);
    }
  }
}

ssize_t Compress(void* /*cookie*/, const char* bytes, std::size_t size) { return gzwrite(behind, bytes, size); }

}  // namespace

int main(int, char** argv) {
  const int first = std::stoi(argv[1]);
  for (int seed = first; seed < first + std::stoi(argv[2]); ++seed) {
    const std::string name = std::to_string(seed);
    compressed = gzopen((name + ".gz").c_str(), "w");
    transparent = gzopen((name + ".txt").c_str(), "wT");
    behind = gzopen((name + "-behind.gz").c_str(), "w");
    in_front = fopencookie(nullptr, "w", {.write = Compress});
    Task(seed, 0);
    std::fclose(in_front);
    for (gzFile file : {compressed, transparent, behind}) gzclose(file);
  }
}
