// Children make an array, and others read stretches of it, of uneven lengths and far apart, with several kinds of loop.
// Each word is its index times a key, so every reader can work out its answer without reading.
#include <numeric>
#include <span>
#include <string>
#include <vector>

#include "../../examples/flags.h"
#include "workload.h"

namespace {

using Word = std::uint64_t;
using Words = std::span<const Word>;

constexpr std::size_t kStretchesPerReader = 4;
constexpr std::size_t kRowWords = 120;  // Every stretch is whole rows.

struct Record {
  Word first, second, third;
};

Word Accumulate(Words words) { return std::accumulate(words.begin(), words.end(), Word{0}); }

Word Copy(Words words) { return Accumulate(std::vector(words.begin(), words.end())); }

Word Backwards(Words words) {
  Word sum = 0;
  for (std::size_t left = words.size(); left-- > 0;) sum += words[left];
  return sum;
}

Word Records(Words words) {
  const auto* records = reinterpret_cast<const Record*>(words.data());
  Word sum = 0;
  for (std::size_t i = 0; i < words.size() / 3; ++i) sum += records[i].first + records[i].second + records[i].third;
  return sum;
}

Word Histogram(Words words) {
  std::vector<Word> sums(1024);
  for (const Word word : words) sums[word >> 54] += word;
  return Accumulate(sums);
}

Word Rows(Words words) {
  Word sum = 0;
  for (std::size_t row = 0; row < words.size() / kRowWords; ++row) {
    sum += Accumulate(words.subspan(row * kRowWords, kRowWords));
  }
  return sum;
}

// Only the data says where it ends.
Word UpToSentinel(Words words) {
  const Word sentinel = words.back();
  Word sum = sentinel;
  for (const Word* word = words.data(); *word != sentinel; ++word) sum += *word;
  return sum;
}

constexpr std::pair<const char*, Word (*)(Words)> kLoops[] = {
    {"accumulate", Accumulate}, {"copy", Copy}, {"backwards", Backwards},  {"records", Records},
    {"histogram", Histogram},   {"rows", Rows}, {"sentinel", UpToSentinel}};

void MakeAndRead(const char* name, Word (*sum_of)(Words), std::size_t tasks, std::size_t rows) {
  const Word key = tine::io::random() | 1;
  const std::size_t size = rows * kRowWords;
  auto* data = reinterpret_cast<Word*>(Untouched(size * sizeof(Word)));
  Phase("make", [&] {
    tine::parallel_for(tasks, [&](std::size_t task) {
      for (std::size_t i = size * task / tasks; i < size * (task + 1) / tasks; ++i) data[i] = i * key;
    });
  });
  // Each stretch is up to half of a place of its own, and a quarter on average.
  const std::size_t places = tasks * kStretchesPerReader;
  const std::size_t rows_each = rows / places;
  std::size_t stride = places * 382 / 1000;
  while (std::gcd(stride, places) != 1) ++stride;
  std::uint64_t read_bytes = 0;
  const auto read = [&](std::size_t task) {
    for (std::size_t turn = task * kStretchesPerReader; turn < (task + 1) * kStretchesPerReader; ++turn) {
      const Word first = turn * stride % places * rows_each * kRowWords;
      const Word count = (1 + Mix(key + turn) % (rows_each / 2)) * kRowWords;
      Require(sum_of({data + first, count}) == (count * first + count / 2 * (count - 1)) * key);
      read_bytes += count * sizeof(Word);
    }
  };
  Phase(name, [&] { tine::parallel_for(tasks, read, {.reduce = {tine::sum(read_bytes)}}); });
  std::printf("figure read_bytes %lu\n", read_bytes);
}

}  // namespace

int main(int argc, char** argv) {
  Flags flags(argc, argv);
  const std::uint64_t total = flags.Number("--bytes", 16'000'000'000);
  const std::uint64_t tasks = flags.Number("--tasks", 1000);
  const std::uint64_t loop = flags.Number("--loop", 0);
  flags.RejectTheRest();
  Require(loop < std::size(kLoops));
  MakeAndRead(kLoops[loop].first, kLoops[loop].second, tasks, total / sizeof(Word) / kRowWords);
}
