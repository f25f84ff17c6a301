// The jobs of the promise checker: workload KIND. The run's seed decides each job's sizes and values.

#include <tine/tine.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <map>
#include <numeric>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "counted.h"

void Save(std::string_view name, const Words& words) { tine::output(name, std::as_bytes(std::span(words))); }

// Each kind returns how many pieces of work it should have merged.

std::size_t Sums() {
  const std::size_t rounds = Between(1, 4);
  Words cells(Between(8, 40), tine::io::random());
  for (std::size_t round = 0; round < rounds; ++round) {
    tine::parallel_for(
        cells.size(), [&](std::size_t i) { cells[i] += Work(cells[(i + 1) % cells.size()] + i); }, Counted());
    std::printf("round %zu: %lu\n", round, merged);
  }
  Save("cells", cells);
  return rounds * cells.size();
}

std::string Tree(std::size_t depth, std::size_t width) {
  std::string text = std::to_string(Work(tine::io::random()) % 1000);
  if (depth == 0) return text;
  std::vector<tine::Task<std::string>> children;
  for (std::size_t i = 0; i < width; ++i) {
    children.push_back(tine::fork([=] { return Tree(depth - 1, width); }, Counted()));
  }
  const auto never_joined = tine::fork([] { Work(0); }, Counted());
  for (; !children.empty(); children.pop_back()) text += "(" + children.back().join() + ")";
  std::printf("%s: %s\n", tine::task_id().c_str(), text.c_str());
  return text;
}

std::size_t Nested() {
  const std::size_t width = Between(2, 3);
  Tree(3, width);
  return 1 + width * (1 + width * (1 + width));
}

std::size_t Failures() {
  Words cells(Between(20, 60));
  const auto work_and_maybe_fail = [&](std::size_t i) {
    cells[i] = Work(tine::io::random());
    std::printf("child %zu\n", i);
    if (cells[i] % 13 == 0) throw std::runtime_error(std::to_string(cells[i]));
    if (cells[i] % 13 == 1) std::abort();
    if (cells[i] % 13 == 2) *reinterpret_cast<volatile int*>(i) = 0;
    for (volatile bool hang = cells[i] % 13 == 3; hang;) continue;
  };
  tine::ForkOptions options = Counted();
  options.max_ticks = 60'000'000;
  const std::vector<tine::TaskFailed> failures = tine::fork_each(cells.size(), work_and_maybe_fail, options).join_all();
  for (const tine::TaskFailed& failure : failures) std::printf("%s: %s\n", failure.task.c_str(), failure.what());
  Save("cells", cells);
  if (Between(0, 2) == 0) throw std::runtime_error("the root fails too");
  return cells.size() - failures.size();
}

// Which of the many clashes is reported depends on the order of the joins.
std::size_t Conflict() {
  const std::size_t before = Sums();
  Words cells(60);
  const auto store_anywhere = [&](std::size_t) {
    const std::uint64_t value = Work(tine::io::random());
    cells[value % cells.size()] = value;
  };
  tine::parallel_for(8, [&](std::size_t) { tine::parallel_for(8, store_anywhere, Counted()); }, Counted());
  return before + 64;
}

// Each round's rows are allocated by its children and read by the next round's, and its columns interleave.
std::size_t Data() {
  const std::span<const std::byte> input = tine::input("data");
  const std::size_t rounds = Between(2, 4), children = Between(6, 16), row_words = Between(10'000, 100'000);
  std::vector<Words> rows(children, Words(1));
  Words columns(children * 4096);
  for (std::size_t round = 0; round < rounds; ++round) {
    const auto next_row = [&](std::size_t i) {
      const Words& other = rows[(i + round + 1) % children];
      std::uint64_t seed = std::accumulate(other.begin(), other.end(), tine::io::random());
      for (std::size_t at = i; at < input.size(); at += 4096) seed = 31 * seed + std::to_integer<int>(input[at]);
      std::mt19937_64 random(Work(seed));
      rows[i] = Words(row_words);
      std::ranges::generate(rows[i], std::ref(random));
      for (std::size_t at = i; at < columns.size(); at += children) columns[at] += random();
    };
    tine::parallel_for(children, next_row, Counted());
  }
  Save("row", rows.back());
  Save("columns", columns);
  return rounds * children;
}

// What each child read from the clock, a changing live file and stdin shapes bulk data, which must be made again alike
// if it is lost.
std::size_t Logged() {
  const std::size_t rounds = 3, children = Between(6, 20);
  const std::string text(std::istreambuf_iterator<char>(std::cin), {});
  std::vector<Words> rows(children, Words(1, std::hash<std::string>()(text)));
  for (std::size_t round = 0; round < rounds; ++round) {
    const auto next_row = [&](std::size_t i) {
      const Words& other = rows[(i + 1) % children];
      const std::uint64_t reading = 256 * std::uint64_t(tine::io::now().time_since_epoch().count()) +
                                    std::to_integer<int>(tine::io::read("live", 0, 1).at(0));
      std::mt19937_64 random(Work(std::accumulate(other.begin(), other.end(), reading)));
      rows[i] = Words(20'000);
      std::ranges::generate(rows[i], std::ref(random));
      std::printf("%s read %lu\n", tine::task_id().c_str(), reading);
    };
    tine::parallel_for(children, next_row, Counted());
  }
  Save("row", rows.front());
  return rounds * children;
}

// Sums that are bulky enough to stay where they were made, from more children than are folded at once. The second
// round's parent is not the root. A child that throws must count for nothing.
std::size_t Totals() {
  const std::size_t children = Between(270, 330);
  const std::uint32_t first = tine::io::random();
  std::vector<std::uint32_t> counts(Between(36'000, 44'000));
  std::size_t pieces = 0;
  const auto weight = [&](std::size_t i) { return first + std::uint32_t(i * i); };
  const auto fails = [&](std::size_t i) { return weight(i) % 37 == 0; };
  const auto round = [&] {
    const auto add = [&](std::size_t i) {
      Work(first + i, 500'000);
      for (std::size_t at = 0; at < counts.size(); ++at) counts[at] += weight(i) * (2 * at + 1);
      if (fails(i)) throw std::runtime_error("too late");
    };
    tine::ForkOptions options = Counted();
    options.reduce.push_back(tine::sum(counts));
    tine::fork_each(children, add, options).join_all();
  };
  round();
  tine::fork(round, Counted()).join();

  std::uint32_t total = 0;
  for (std::size_t i = 0; i < children; ++i) {
    if (!fails(i)) total += 2 * weight(i), pieces += 2;
  }
  for (std::size_t at = 0; at < counts.size(); ++at) wrong += counts[at] != std::uint32_t(total * (2 * at + 1));
  return pieces;
}

// Children share every block, by a grain that changes. Each round reads all of the last, and overwrites some stretches.
std::size_t Stripes() {
  const std::size_t rounds = Between(3, 5), children = Between(5, 12), stretch = Between(70'000, 200'000);
  std::vector<std::uint8_t> bytes(children * Between(100'000, 200'000));
  const auto is_written = [&](std::size_t at, std::size_t round) { return at / stretch % round == 0; };
  const auto value = [&](std::size_t at, std::size_t round) {
    while (round > 1 && !is_written(at, round)) --round;
    return std::uint8_t(round * (at / 7 + stretch));
  };
  const auto check = [&](std::size_t begin, std::size_t size, std::size_t round) {
    for (std::size_t at = begin; at < begin + size; ++at) wrong += bytes[at] != value(at, round);
  };
  for (std::size_t round = 1; round <= rounds; ++round) {
    const std::size_t grain = Between(0, 1) ? Between(1, 8) : Between(9, 600), part = bytes.size() / children;
    const auto read_and_write = [&](std::size_t i) {
      Work(stretch + round + i);
      check(i * part, part, round - 1);
      for (std::size_t stripe = i * grain; stripe < bytes.size(); stripe += children * grain) {
        for (std::size_t at = stripe; at < std::min(stripe + grain, bytes.size()); ++at) {
          if (is_written(at, round)) bytes[at] = value(at, round);
        }
      }
    };
    tine::parallel_for(children, read_and_write, Counted());
  }
  check(0, bytes.size(), rounds);
  return rounds * children;
}

// Every round overwrites all of a large state, so old snapshots are retired. At first the root writes it; later
// children may, and then a lost part has to be made again from the rounds before.
std::size_t Overwrites() {
  constexpr std::size_t kChildren = 8, kPartWords = 150'000;
  const std::size_t rounds = Between(8, 14), roots_rounds = Between(4, 16);
  const std::uint64_t salt = tine::io::random() | 1;
  Words state(kChildren * kPartWords);
  const auto advance = [&](std::size_t part) {
    for (std::size_t at = part * kPartWords; at < (part + 1) * kPartWords; ++at) state[at] += salt * at;
  };
  for (std::size_t round = 0; round < rounds; ++round) {
    const bool by_root = round < roots_rounds;
    for (std::size_t part = 0; by_root && part < kChildren; ++part) advance(part);
    const auto read_and_write = [&](std::size_t i) {
      Work(salt + round + i, 2'000'000);
      const std::size_t part = (i + round) % kChildren;
      if (!by_root) advance(part);
      for (std::size_t at = part * kPartWords; at < (part + 1) * kPartWords; ++at) {
        wrong += state[at] != (round + 1) * salt * at;
      }
    };
    tine::parallel_for(kChildren, read_and_write, Counted());
  }
  for (std::size_t at = 0; at < state.size(); ++at) wrong += state[at] != rounds * salt * at;
  return rounds * kChildren;
}

// Hundreds of single forks, each joined at once, that change a few words of many blocks, as does their parent. Some
// throw. Now and then wider forks take the snapshot to other nodes.
std::size_t Chain() {
  constexpr std::size_t kWords = 400'000, kReaders = 6, kLinksPerReading = 100;
  const std::size_t links = kLinksPerReading * Between(2, 6);
  const std::uint64_t salt = tine::io::random();
  const auto stir = [&](Words& words, std::uint64_t turn) {
    std::mt19937_64 random(salt + turn);
    for (const std::size_t at : {random() % 16, random() % 9000, random() % kWords}) words[at] = 3 * words[at] + turn;
  };
  const auto fails = [&](std::size_t link) { return (salt + link) % 23 == 0; };
  const auto serially = [&](std::size_t end) {
    Words words(kWords);
    for (std::size_t link = 0; link < end; ++link) {
      if (!fails(link)) stir(words, 2 * link);
      stir(words, 2 * link + 1);
    }
    return words;
  };
  Words words(kWords);
  std::size_t pieces = 0;
  for (std::size_t link = 0; link < links;) {
    const auto child = [&](std::size_t) {
      Work(salt + link, 50'000);
      stir(words, 2 * link);
      if (fails(link)) throw std::runtime_error("too late");
    };
    tine::fork_each(1, child, Counted()).join_all();
    pieces += !fails(link);
    stir(words, 2 * link + 1);
    if (++link % kLinksPerReading != 0) continue;
    tine::ForkOptions options = Counted();
    options.keep = tine::only();
    tine::parallel_for(kReaders, [&](std::size_t i) { Work(salt + i), wrong += words != serially(link); }, options);
    pieces += kReaders;
  }
  return pieces;
}

// Hundreds of short children end while an early one runs, so they are joined ahead. They share blocks with it, by a
// grain that changes. The second round has another fork open, and the third's parent is not the root. Some throw.
std::size_t Straggler() {
  const std::size_t children = Between(300, 600), grain = Between(1, 40), slow = Between(0, 30);
  const std::uint64_t salt = tine::io::random();
  std::vector<std::uint8_t> bytes(children * Between(40, 3000));
  std::uint8_t rounds = 0;
  const auto fails = [&](std::size_t i) { return (salt + i) % 41 == 0; };
  const auto value = [&](std::size_t at) { return std::uint8_t(fails(at / grain % children) ? 0 : rounds * (at | 1)); };
  const auto write = [&](std::size_t i) {
    Work(salt + i, 1000);
    if (i == slow) {
      for (volatile int turn = 0; turn < 150'000'000;) turn = turn + 1;
    }
    for (std::size_t stripe = i * grain; stripe < bytes.size(); stripe += children * grain) {
      for (std::size_t at = stripe; at < std::min(stripe + grain, bytes.size()); ++at) bytes[at] += at | 1;
    }
    if (i % 64 == 0) std::printf("child %zu\n", i);
    if (fails(i)) throw std::runtime_error("too late");
  };
  const auto round = [&] {
    tine::fork_each(children, write, Counted()).join_all();
    ++rounds;
    for (std::size_t at = 0; at < bytes.size(); ++at) wrong += bytes[at] != value(at);
  };
  round();
  auto open = tine::fork([] { Work(0, 1000); }, Counted());
  round();
  open.join();
  tine::fork(round, Counted()).join();

  for (std::size_t at = 0; at < bytes.size(); ++at) wrong += bytes[at] != value(at);
  std::size_t pieces = 1;
  for (std::size_t i = 0; i < children; ++i) pieces += fails(i) ? 0 : rounds;
  return pieces;
}

// Prints the time, over and over, for that long less the longest that it was stopped for. So a lead that was paused
// until its successor had printed something ends before that successor, with other text.
template <int kSeconds>
std::size_t Vigil() {
  using namespace std::chrono_literals;
  std::chrono::nanoseconds elapsed{}, longest_gap{};
  std::size_t pieces = 0;
  for (auto last = tine::io::now(); elapsed < kSeconds * 1s - longest_gap && pieces < 2000; ++pieces) {
    const auto before = std::exchange(last, tine::io::now());
    const std::chrono::nanoseconds gap = std::chrono::abs(last - before);  // The next lead's clock may be behind.
    elapsed += gap;
    longest_gap = std::max(longest_gap, gap);
    std::printf("%ld\n", elapsed / 1us);
    std::fflush(stdout);
    Work(pieces);
  }
  return pieces;
}

// Works for some seconds before its first logged call. So if it is ever run again from the start, its answer differs.
std::size_t LateClock() {
  constexpr std::size_t kPieces = 800;
  for (std::size_t piece = 0; piece < kPieces; ++piece) Work(piece);
  std::printf("%ld\n", tine::io::now().time_since_epoch().count());
  return kPieces;
}

// Tens of seconds of rounds, each of which reads what the last wrote: with second tries, one at a time, nested, and
// with bulky text. Then the root works alone, and reads it all. Its table is larger than a small node.
std::size_t Rounds() {
  constexpr std::size_t kStripes = 64, kStripeWords = 8192, kParts = 8, kTableWords = 20 << 20, kCrowd = 5000;
  alignas(1 << 16) static std::uint64_t stripes[kStripes][4 * kStripeWords];  // With gaps, so that nobody reads ahead.
  static void* volatile kept[kStripes];
  const std::uint64_t salt = tine::io::random();
  const auto next = [&](std::uint64_t word, std::size_t at) { return word * 6364136223846793005 + at + salt; };
  const auto stir = [&](std::size_t stripe) {
    for (std::size_t i = 0; i < kStripeWords; ++i)
      stripes[stripe][i] = next(stripes[stripe][i], stripe * kStripeWords + i);
  };
  const auto stir_all = [&] {
    Work(salt, 1'000'000);
    for (std::size_t stripe = 0; stripe < kStripes; ++stripe) stir(stripe);
  };
  Words table(kTableWords);
  for (std::size_t i = 0; i < table.size(); ++i) table[i] = next(i, 0);

  for (std::size_t stripe = 0; stripe < kStripes; ++stripe) {
    tine::fork([&] { Work(stripe, 1'000'000), stir(stripe); }, Counted()).join();
  }
  const auto collide = [&](std::size_t i) {
    if (i >= kStripes) return;
    kept[i] = std::calloc(std::size_t{60} << 30, 1);  // Only addresses, but so many that some children pick the same.
    Work(i, 1'000'000), stir(i);
  };
  tine::parallel_for(kCrowd, collide, Counted());
  const std::size_t plain = Between(20, 40), nested = Between(0, 60), passes = Between(1, 3);
  for (std::size_t round = 0; round < plain; ++round) tine::fork(stir_all, Counted()).join();
  for (std::size_t round = 0; round < nested; ++round) {
    tine::fork([&] { tine::fork(stir_all, Counted()).join(); }, Counted()).join();
  }
  const auto rewrite = [&](std::size_t part) {
    Work(part);
    for (std::size_t i = part * kTableWords / kParts; i < (part + 1) * kTableWords / kParts; ++i) {
      table[i] = next(table[i], i);
      if (i % 8192 == 0) std::printf("%lx%c", table[i], i % 65536 == 0 ? '\n' : ' ');
    }
    std::puts("");
  };
  for (std::size_t pass = 0; pass < passes; ++pass) tine::parallel_for(kParts, rewrite, Counted());

  const std::size_t alone = Between(1000, 3000);
  for (std::size_t piece = 0; piece < alone; ++piece) Work(piece);
  const auto after = [&](std::uint64_t word, std::size_t at, std::size_t turns) {
    for (; turns > 0; --turns) word = next(word, at);
    return word;
  };
  for (std::size_t at = 0; at < kStripes * kStripeWords; ++at) {
    wrong += stripes[at / kStripeWords][at % kStripeWords] != after(0, at, 2 + plain + nested);
  }
  for (std::size_t i = 0; i < table.size(); ++i) wrong += table[i] != after(next(i, 0), i, passes);
  return 2 * kStripes + plain + nested + passes * kParts + alone;
}

int main(int, char** argv) {
  const std::map<std::string, std::size_t (*)()> kinds = {
      {"sums", Sums},       {"nested", Nested},         {"failures", Failures},   {"conflict", Conflict},
      {"data", Data},       {"logged", Logged},         {"vigil", Vigil<20>},     {"totals", Totals},
      {"stripes", Stripes}, {"overwrites", Overwrites}, {"chain", Chain},         {"straggler", Straggler},
      {"rounds", Rounds},   {"late_clock", LateClock},  {"short_vigil", Vigil<2>}};
  Report(kinds.at(argv[1])());
}
