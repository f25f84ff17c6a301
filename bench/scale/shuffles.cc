// Shuffles and skewed tables: children that each read a little from all over a lot of data.   shuffles NAME SCALE
// Each checks its own answer, and prints a checksum. Nothing is tuned on `slots`, `regroup`, `walks` or `probes`.
#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <string>
#include <vector>

#include "yardstick.h"

namespace {

using Word = std::uint64_t;
using Words = std::vector<Word>;
using std::size_t;

double scale = 1;

size_t Scaled(double count) { return std::max<size_t>(std::llround(count * scale), 2); }

// It is never freed: the root would read all that the children made, which is another benchmark.
template <class T>
std::vector<T>& Lasting(size_t count) {
  return *new std::vector<T>(count);
}

// A shuffle's answer: each record was read once, by the child that it was meant for.
Word Receipt(Word record, size_t reader) { return Mix(record + reader); }

Word Agreed(Word sent, Word received) {
  if (sent != received) throw std::runtime_error("wrong answer");
  return sent;
}

// A rank below `count`. Ranks in [2^k, 2^(k+1)) are equally likely for each k, as under Zipf's law.
size_t Zipf(Word random, size_t count) {
  const int bits = static_cast<int>((random >> 40) % std::bit_width(count));
  return ((size_t{1} << bits | (random & ((size_t{1} << bits) - 1))) - 1) % count;
}

// 5,000 makers each grow 1,024 vectors, so a reader's piece may be anywhere in its maker's heap. 2.3 GB.
Word Buckets() {
  constexpr size_t kReaders = 1024, kRecords = 40000;
  auto& made = Lasting<std::vector<Words>>(Scaled(5000));
  const Word sent = SumOfChildren(made.size(), [&](size_t maker) {
    std::vector<Words> buckets(kReaders);
    Word receipts = 0;
    for (size_t i = 0; i < kRecords; ++i) {
      const Word record = Spin(40, maker * kRecords + i);
      buckets[record % kReaders].push_back(record);
      receipts += Receipt(record, record % kReaders);
    }
    made[maker] = std::move(buckets);
    return receipts;
  });
  return Agreed(sent, SumOfChildren(kReaders, [&](size_t reader) {
                  Words all;
                  for (const auto& buckets : made) {
                    for (const Word& record : Shared(Shared(buckets)[reader])) all.push_back(Shared(record));
                  }
                  std::ranges::sort(all);
                  Word receipts = 0;
                  for (const Word record : all) receipts += Receipt(record, reader);
                  return receipts;
                }));
}

// A sample sort: 500 makers each sort 4 MB, and each of 400 readers finds its own stretch in every one. 2 GB.
Word Sorted() {
  constexpr size_t kReaders = 400, kRecords = 500000;
  const auto reader_of = [](Word record) { return (record >> 32) * kReaders >> 32; };
  auto& made = Lasting<Words>(Scaled(500));
  const Word sent = SumOfChildren(made.size(), [&](size_t maker) {
    Words records(kRecords);
    Word receipts = 0;
    for (size_t i = 0; i < kRecords; ++i) {
      records[i] = Spin(20, maker * kRecords + i);
      receipts += Receipt(records[i], reader_of(records[i]));
    }
    std::ranges::sort(records);
    made[maker] = std::move(records);
    return receipts;
  });
  return Agreed(sent, SumOfChildren(kReaders, [&](size_t reader) {
                  Words all;
                  for (const Words& records : made) {
                    auto at = std::ranges::partition_point(
                        Shared(records), [&](const Word& x) { return reader_of(Shared(x)) < reader; });
                    for (; at != records.end() && reader_of(Shared(*at)) == reader; ++at) all.push_back(*at);
                  }
                  std::ranges::sort(all);
                  Word receipts = 0;
                  for (const Word record : all) receipts += Receipt(record, reader);
                  return receipts;
                }));
}

// The root's array has a slot of 1 KB for each of 2,000 makers and 700 readers, whose columns are out of order. 1.4 GB.
Word Slots() {
  constexpr size_t kReaders = 700, kSlotWords = 125, kStep = 263;
  const size_t makers = Scaled(2000);
  Word* const slots = reinterpret_cast<Word*>(Untouched(makers * kReaders * kSlotWords * sizeof(Word)));
  const auto slot = [&](size_t maker, size_t reader) {
    return slots + (maker * kReaders + reader * kStep % kReaders) * kSlotWords;
  };
  const Word sent = SumOfChildren(makers, [&](size_t maker) {
    Word receipts = 0;
    for (size_t reader = 0; reader < kReaders; ++reader) {
      for (size_t i = 0; i < kSlotWords; ++i) {
        receipts += Receipt(slot(maker, reader)[i] = Spin(50, (maker * kReaders + reader) * kSlotWords + i), reader);
      }
    }
    return receipts;
  });
  return Agreed(sent, SumOfChildren(kReaders, [&](size_t reader) {
                  Word receipts = 0;
                  for (size_t maker = 0; maker < makers; ++maker) {
                    for (size_t i = 0; i < kSlotWords; ++i) receipts += Receipt(Shared(slot(maker, reader)[i]), reader);
                  }
                  return receipts;
                }));
}

// Two shuffles in a row, among 300 children each, of strings whose keys are skewed. 0.6 GB each time.
Word Regroup() {
  constexpr size_t kGroups = 300, kKeys = 1 << 20;
  using Boxes = std::vector<std::vector<std::string>>;
  const size_t each = Scaled(20000);
  const auto digest = [](const std::string& text) {
    Word sum = 0;
    for (const char& letter : text) sum = sum * 131 + static_cast<Word>(Shared(letter));
    return sum;
  };
  auto& first = Lasting<Boxes>(kGroups);
  auto& second = Lasting<Boxes>(kGroups);
  const Word sent = SumOfChildren(kGroups, [&](size_t maker) {
    Boxes boxes(kGroups);
    Word receipts = 0;
    for (size_t i = 0; i < each; ++i) {
      const Word random = Spin(1500, maker * each + i);
      std::string text = std::to_string(random) + std::string(20 + random % 60, 'x');
      receipts += Receipt(digest(text), digest(text) % kGroups);
      boxes[Mix(Zipf(random, kKeys) + 1) % kGroups].push_back(std::move(text));
    }
    first[maker] = std::move(boxes);
    return receipts;
  });
  SumOfChildren(kGroups, [&](size_t group) {
    Boxes boxes(kGroups);
    for (const Boxes& theirs : first) {
      for (const std::string& text : Shared(theirs[group])) boxes[digest(Shared(text)) % kGroups].push_back(text);
    }
    second[group] = std::move(boxes);
    return 0;
  });
  return Agreed(sent, SumOfChildren(kGroups, [&](size_t group) {
                  Word receipts = 0;
                  for (const Boxes& theirs : second) {
                    for (const std::string& text : Shared(theirs[group]))
                      receipts += Receipt(digest(Shared(text)), group);
                  }
                  return receipts;
                }));
}

// A table's answer: each entry that is read is the one that belongs there.
Word Entry(const Word* table, size_t index) { return Agreed(Shared(table[index]), Mix(index + 1)); }

// The root fills 2.2 GB. Three waves of 4,096 children chase pointers through it, and the hot entries are anywhere.
Word Chase() {
  constexpr size_t kChildren = 4096, kSteps = 20000;
  Words table(Scaled(275e6));
  for (size_t i = 0; i < table.size(); ++i) table[i] = Mix(i + 1);
  Word sum = 0;
  for (size_t wave = 0; wave < 3; ++wave) {
    sum += SumOfChildren(Scaled(kChildren), [&](size_t child) {
      Word state = Mix(wave * kChildren + child);
      for (size_t step = 0; step < kSteps; ++step) {
        state = Spin(20, state + Entry(table.data(), Mix(Zipf(state, table.size())) % table.size()));
      }
      return state;
    });
  }
  return sum;
}

// Children fill 1 GB. Two waves of 2,000 look things up in it, with much work for each, and its front is hot.
Word Lookups() {
  constexpr size_t kPieces = 500, kSteps = 10000;
  const size_t piece = Scaled(250000);
  Word* const table = reinterpret_cast<Word*>(Untouched(kPieces * piece * sizeof(Word)));
  Word sum = SumOfChildren(kPieces, [&](size_t child) {
    for (size_t i = child * piece; i < (child + 1) * piece; ++i) table[i] = Mix(i + 1);
    return 0;
  });
  for (size_t wave = 0; wave < 2; ++wave) {
    sum += SumOfChildren(Scaled(2000), [&](size_t child) {
      Word state = Mix(wave << 32 | child);
      for (size_t step = 0; step < kSteps; ++step) {
        state = Spin(2000, state + Entry(table, Zipf(state, kPieces * piece)));
      }
      return state;
    });
  }
  return sum;
}

// The root builds a graph of 0.5 GB from small vectors. Five waves of 1,000 children walk it, and much of the way is
// through its hubs.
Word Walks() {
  constexpr size_t kSteps = 60000;
  std::vector<std::vector<std::uint32_t>> edges(Scaled(4e6));
  const auto edge = [&](size_t from, size_t k) {
    return static_cast<std::uint32_t>(Mix(Zipf(Mix(from << 8 | k), edges.size())) % edges.size());
  };
  for (size_t from = 0; from < edges.size(); ++from) {
    edges[from].resize(8 + Mix(from) % 32);
    for (size_t k = 0; k < edges[from].size(); ++k) edges[from][k] = edge(from, k);
  }
  Word sum = 0;
  for (size_t wave = 0; wave < 5; ++wave) {
    sum += SumOfChildren(Scaled(1000), [&](size_t child) {
      Word state = Mix(wave << 32 | child);
      for (size_t step = 0, at = state % edges.size(); step < kSteps; ++step) {
        state = Spin(150, state + at);
        const size_t k = state % Shared(edges[at]).size();
        at = Agreed(Shared(edges[at][k]), edge(at, k));
      }
      return state;
    });
  }
  return sum;
}

// The root fills 1.2 GB, and one fork of 300 children probes it, with hardly any work. A tenth gets half the probes.
Word Probes() {
  constexpr size_t kProbes = 1000000;
  Words table(Scaled(150e6));
  for (size_t i = 0; i < table.size(); ++i) table[i] = Mix(i + 1);
  return SumOfChildren(Scaled(300), [&](size_t child) {
    Word sum = 0;
    for (size_t probe = 0; probe < kProbes; ++probe) {
      const Word random = Mix(child * kProbes + probe);
      sum += Entry(table.data(), (random >> 1) % (table.size() / (random % 2 == 0 ? 10 : 1)));
    }
    return sum;
  });
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, Word (*)()> kinds = {{"buckets", Buckets}, {"sorted", Sorted}, {"slots", Slots},
                                                   {"regroup", Regroup}, {"chase", Chase},   {"lookups", Lookups},
                                                   {"walks", Walks},     {"probes", Probes}};
  if (argc != 3 || !kinds.contains(argv[1])) return std::fputs("usage: shuffles NAME SCALE\n", stderr), 2;
  scale = std::atof(argv[2]);
  std::printf("%016lx\n", kinds.at(argv[1])());
  ShowLimit();
}
