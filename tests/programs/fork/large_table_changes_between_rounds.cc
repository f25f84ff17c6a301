// A child sees its own fork's snapshot of a large table, whatever its sandbox had mapped for earlier forks: when a few
// blocks have changed, or many, and when two forks that see different tables run at once. Nor does it see what a
// sibling had joined.

#include <tine/tine.h>

#include <algorithm>
#include <cassert>
#include <cstdint>
#include <cstdlib>

constexpr size_t kBlocks = 2500;
constexpr size_t kStride = 65536 / sizeof(uint32_t);

uint32_t* table;
uint32_t expected[kBlocks];

uint64_t Next(uint64_t& state) { return (state = state * 6364136223846793005 + 1442695040888963407) >> 33; }

// Few values, so that many blocks are alike, and some are zeros again.
void Change(uint64_t state, size_t count) {
  while (count-- > 0) {
    const size_t block = Next(state) % kBlocks;
    table[block * kStride] = expected[block] = Next(state) % 4;
  }
}

void Check(size_t child) {
  uint64_t state = child;
  for (size_t k = 0; k < 400; ++k) {
    const size_t block = child % 2 == 0 ? Next(state) % kBlocks : (child / 2 * 400 + k) % kBlocks;
    assert(table[block * kStride] == expected[block]);
  }
}

// Reads a block that a child of its own has replaced, as the next sibling will not.
void CheckAndReplace(size_t child) {
  Check(2 * child + 1);
  for (size_t block = 0; block < kBlocks; block += 100) assert(table[block * kStride] == expected[block]);
  uint32_t* const replaced = table + (child + 1) * 100 * kStride;
  tine::fork([=] { std::fill(replaced - kStride, replaced + kStride, 77); }).join();
  assert(*replaced == 77);
}

int main() {
  table = static_cast<uint32_t*>(std::calloc(kBlocks * kStride, sizeof(uint32_t)));
  uint64_t round = 0;
  for (const size_t count : {500, 1, 0, 40, 3}) {
    Change(++round, count);
    tine::Group earlier = tine::fork_each(8, Check);
    Change(++round, count / 4);
    tine::parallel_for(14, Check);
    assert(earlier.join_all().empty());
    tine::fork([=] { Change(round + 100, count / 2); }).join();
    Check(round);
  }
  tine::parallel_for(12, CheckAndReplace, {.keep = tine::only()});
}
