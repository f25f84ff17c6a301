// What children made is read upwards, downwards, at random and by following pointers, by the parent and by later
// children, while some of it changes. Each order has its own kind of read-ahead, and none may show in an answer.

#include <tine/tine.h>

#include <cassert>
#include <cstdint>
#include <map>
#include <vector>

#include "dawdle.h"

constexpr size_t kChildren = 48, kWords = 5'000'003, kEntries = 3000;

uint64_t ValueAt(size_t index, size_t round) { return (index + round) * 0x9e3779b97f4a7c15 >> 7; }

void ReadTable(const uint64_t* table, size_t round, size_t way, size_t begin, size_t end) {
  for (size_t k = begin; k < end; k += 997) {
    const size_t at = way == 0 ? k : way == 1 ? begin + end - 1 - k : ValueAt(k, 0) % kWords;
    assert(table[at] == ValueAt(at, round));
  }
}

void ReadMap(const std::map<uint64_t, size_t>& map, size_t round) {
  assert(map.size() == kEntries);
  for (const auto& [key, index] : map) assert(key == ValueAt(index, round));
}

int main() {
  std::vector<uint64_t> table(kWords);
  const auto cut = [](size_t child) { return child * kWords / kChildren; };
  for (size_t round = 0; round < 3; ++round) {
    std::vector<std::map<uint64_t, size_t>> maps(kChildren);
    tine::parallel_for(kChildren, [&](size_t child) {
      Dawdle();
      for (size_t i = cut(child); i < cut(child + 1); ++i) table[i] = ValueAt(i, round);
      for (size_t i = 0; i < kEntries; ++i) maps[child][ValueAt(child * kEntries + i, round)] = child * kEntries + i;
    });
    ReadTable(table.data(), round, round, 0, kWords / 2);
    for (size_t child = 0; child < kChildren / 2; ++child) ReadMap(maps[child], round);
    for (size_t child = round; child < kChildren; child += 5) maps[child] = std::map(maps[child]);
    tine::parallel_for(kChildren, [&](size_t child) {
      Dawdle();
      const size_t other = child * 7 % kChildren;
      ReadTable(table.data(), round, child % 3, cut(other), cut(other + 1));
      for (size_t next = other; next < kChildren && next < other + 5; ++next) ReadMap(maps[next], round);
    });
  }
}
