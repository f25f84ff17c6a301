// Storms with uneven traffic that are read back in another order. Each prints one checksum.   readbacks NAME [SCALE]
// Placement was tuned on fields, traces, waves, refine and chiplets. The other three are held out, to check it.
#include <tine/tine.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <numeric>
#include <string>
#include <vector>

namespace {

using std::size_t;
using Word = std::uint64_t;

Word Mix(Word x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// The work for one element: about 2 ns a turn.
Word Churn(Word x, int turns) {
  for (int k = 0; k < turns; ++k) x = Mix(x + 1);
  return x;
}

Word Total(const std::vector<Word>& words, Word sum = 0) {
  for (const Word word : words) sum = Mix(sum + word);
  return sum;
}

std::vector<size_t> Shuffled(size_t count, Word seed) {
  std::vector<size_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t item) { return Mix(seed + item * count); });
  return order;
}

// Below `count`. Each doubling of the range is as likely as the last, so a few are far more popular than the rest.
size_t Skewed(Word seed, size_t count) {
  const size_t range = std::min(count, size_t{2} << Mix(seed) % std::bit_width(count));
  return Mix(Mix(seed) + 1) % range;
}

// Most are near `least`, and a few are sixteen times that.
size_t UnevenSize(Word seed, size_t least) { return least * 32 / (2 + Mix(seed) % 31) + Mix(seed + 1) % 999; }

std::vector<size_t> UnevenOffsets(size_t count, size_t least) {
  std::vector<size_t> offsets = {0};
  for (size_t i = 0; i < count; ++i) offsets.push_back(offsets.back() + UnevenSize(i, least));
  return offsets;
}

// Each child ages one field of one bank's cells in place, so sixteen siblings share every line of a bank. The work list
// is in order of a priority. Then others audit the banks, in another order.
Word Fields(double scale) {
  constexpr size_t kFields = 16, kCells = 62'501;
  const size_t banks = scale * 200;
  std::vector<std::uint16_t> cells(banks * kCells * kFields);
  Word sum = 0;
  for (int year = 0; year < 4; ++year) {
    const std::vector<size_t> work = Shuffled(banks * kFields, sum), audits = Shuffled(banks, sum);
    tine::parallel_for(work.size(), [&](size_t i) {
      std::uint16_t* field = &cells[work[i] / kFields * kCells * kFields + work[i] % kFields];
      Word x = work[i];
      for (size_t cell = 0; cell < kCells; ++cell) field[cell * kFields] = x = Churn(x + field[cell * kFields], 6);
    });
    std::vector<Word> found(banks);
    tine::parallel_for(banks, [&](size_t i) {
      Word x = 0;
      for (size_t k = 0; k < kCells * kFields; ++k) x = Mix(x + cells[audits[i] * kCells * kFields + k]);
      found[i] = x;
    });
    sum = Total(found, sum);
  }
  return sum;
}

// Tests write traces of very different lengths end to end. Checkers take them in the order of their signatures.
Word Traces(double scale) {
  const size_t tests = scale * 900;
  const std::vector<size_t> offsets = UnevenOffsets(tests, 50'000);
  std::vector<Word> all(offsets.back()), signatures(tests), verdicts(tests);
  tine::parallel_for(tests, [&](size_t i) {
    Word x = i;
    for (size_t k = offsets[i]; k < offsets[i + 1]; ++k) all[k] = x = Churn(x, 12);
    signatures[i] = x;
  });
  std::vector<size_t> order = Shuffled(tests, 0);
  std::ranges::sort(order, {}, [&](size_t i) { return signatures[i]; });
  tine::parallel_for(tests, [&](size_t i) {
    Word x = 0;
    for (size_t k = offsets[order[i]]; k < offsets[order[i] + 1]; ++k) x = Churn(x + all[k], 6);
    verdicts[i] = x;
  });
  return Total(verdicts);
}

// Each child allocates a waveform. Queries then favour a few of them, and each begins by allocating a table.
Word Waves(double scale) {
  std::vector<std::vector<std::uint32_t>> waves(scale * 500);
  tine::parallel_for(waves.size(), [&](size_t i) {
    waves[i].resize(UnevenSize(i, 120'000));
    Word x = i;
    for (std::uint32_t& sample : waves[i]) sample = x = Churn(x, 6);
  });
  const std::vector<size_t> by_fame = Shuffled(waves.size(), 1);
  std::vector<Word> answers(4 * waves.size());
  tine::parallel_for(answers.size(), [&](size_t query) {
    std::vector<Word> edges(512, query);
    for (const std::uint32_t sample : waves[by_fame[Skewed(query, waves.size())]]) {
      edges[sample % edges.size()] += Churn(sample + query, 6);
    }
    answers[query] = Total(edges);
  });
  return Total(answers);
}

// Tiles are refined in place, the worst first, and a few need far more. All read a rule that a sibling has derived.
Word Refine(double scale) {
  constexpr size_t kWords = 70'001, kRule = 20'000;
  const size_t count = scale * 1000;
  std::vector<Word> rules(2 * kRule), tiles(count * kWords), errors(count);
  tine::parallel_for(2, [&](size_t i) {
    for (size_t k = 0; k < kRule; ++k) rules[i * kRule + k] = Mix(i * kRule + k) | 1;
  });
  std::vector<size_t> order = Shuffled(count, 2);
  for (int round = 0; round < 3; ++round) {
    tine::parallel_for(count, [&](size_t i) {
      Word x = rules[round];
      const size_t tile = order[i + (x == 0)];
      const int turns = UnevenSize(tile + round, 4000) / 1000;
      for (size_t k = tile * kWords; k < (tile + 1) * kWords; ++k) tiles[k] = x = Churn(x + tiles[k] + tile, turns);
      errors[tile] = x;
    });
    std::ranges::sort(order, {}, [&](size_t tile) { return errors[tile]; });
  }
  return Total(errors);
}

// Each of a few blocks of a chip has a storm of its own, and they differ in size.
Word Chiplets(double scale) {
  std::vector<Word> sums(4);
  tine::parallel_for(sums.size(), [&](size_t chiplet) {
    const size_t nets = scale * 400 / (1 + chiplet);
    const std::vector<size_t> offsets = UnevenOffsets(nets, 50'000), order = Shuffled(nets, chiplet);
    std::vector<Word> toggles(offsets.back()), powers(nets);
    tine::parallel_for(nets, [&](size_t net) {
      Word x = net + (chiplet << 32);
      for (size_t k = offsets[net]; k < offsets[net + 1]; ++k) toggles[k] = x = Churn(x, 10);
    });
    tine::parallel_for(nets, [&](size_t i) {
      Word x = 0;
      for (size_t k = offsets[order[i]]; k < offsets[order[i] + 1]; ++k) x = Churn(x ^ toggles[k], 8);
      powers[i] = x;
    });
    sums[chiplet] = Total(powers);
  });
  return Total(sums);
}

// Each run is compared, from its end, with one of a few golden runs, of which some are far more popular.
Word Diffs(double scale) {
  constexpr size_t kWords = 150'003;
  const size_t runs = scale * 700, goldens = runs / 20 + 1;
  std::vector<Word> dumps(runs * kWords), distances(runs);
  tine::parallel_for(runs, [&](size_t run) {
    Word x = run;
    for (size_t k = 0; k < kWords; ++k) dumps[run * kWords + k] = x = Churn(x, 10);
  });
  const std::vector<size_t> order = Shuffled(runs, 3);
  tine::parallel_for(runs, [&](size_t i) {
    const Word *own = &dumps[order[i] * kWords], *golden = &dumps[order[Skewed(i, goldens)] * kWords];
    Word x = 0;
    for (size_t k = kWords; k-- > 0;) x = Churn(x + (own[k] ^ golden[k]), 8);
    distances[i] = x;
  });
  return Total(distances);
}

// Four lanes of a bus each fill their column of a segment. Segments differ in length, and a few are replayed often.
Word Lanes(double scale) {
  constexpr size_t kLanes = 4;
  const size_t segments = scale * 300;
  const std::vector<size_t> offsets = UnevenOffsets(segments, 40'000), work = Shuffled(segments * kLanes, 4);
  std::vector<std::uint32_t> beats(offsets.back() * kLanes);
  tine::parallel_for(work.size(), [&](size_t i) {
    const size_t segment = work[i] / kLanes, lane = work[i] % kLanes;
    Word x = work[i];
    for (size_t k = offsets[segment]; k < offsets[segment + 1]; ++k) beats[k * kLanes + lane] = x = Churn(x, 12);
  });
  const std::vector<size_t> by_fame = Shuffled(segments, 5);
  std::vector<Word> sums(2 * segments);
  tine::parallel_for(sums.size(), [&](size_t i) {
    const size_t segment = by_fame[i % 2 == 0 ? i / 2 : Skewed(i, segments)];
    Word x = i;
    for (size_t k = offsets[segment] * kLanes; k < offsets[segment + 1] * kLanes; ++k) x = Churn(x + beats[k], 3);
    sums[i] = x;
  });
  return Total(sums);
}

// Each child grows a log, line by line. Scanners take them by length, the longest first.
Word Logs(double scale) {
  std::vector<std::string> logs(scale * 600);
  tine::parallel_for(logs.size(), [&](size_t i) {
    Word x = i;
    for (size_t lines = UnevenSize(i, 12'000); lines > 0; --lines) {
      logs[i] += "cycle " + std::to_string(x = Churn(x, 40)) + " retired\n";
    }
  });
  std::vector<size_t> order = Shuffled(logs.size(), 6);
  std::ranges::stable_sort(order, std::greater(), [&](size_t i) { return logs[i].size(); });
  std::vector<Word> findings(logs.size());
  tine::parallel_for(logs.size(), [&](size_t i) {
    Word x = 0;
    for (const char letter : logs[order[i]]) x = Mix(x + letter);
    findings[i] = x;
  });
  return Total(findings);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, Word (*)(double)> storms = {{"fields", Fields}, {"traces", Traces},     {"waves", Waves},
                                                          {"refine", Refine}, {"chiplets", Chiplets}, {"diffs", Diffs},
                                                          {"lanes", Lanes},   {"logs", Logs}};
  std::printf("%016lx\n", storms.at(argv[1])(argc > 2 ? std::atof(argv[2]) : 1));
}
