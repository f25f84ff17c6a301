// Each round reads what children on other nodes allocated, wrote and reduced in the last, and frees it.

#include <tine/tine.h>

#include <algorithm>
#include <cassert>
#include <cstdint>
#include <utility>
#include <vector>

#include "dawdle.h"

constexpr size_t kChildren = 9;

int main() {
  std::vector<std::vector<size_t>> made(kChildren, std::vector<size_t>(50000));
  std::vector<uint8_t> striped(300000);
  std::vector<uint32_t> counts(100000);
  for (size_t round = 1; round <= 3; ++round) {
    std::vector<std::vector<size_t>> next(kChildren);
    tine::parallel_for(
        kChildren,
        [&](size_t i) {
          Dawdle();
          assert(std::ranges::count(striped, round - 1) == 300000 && made[(i + 1) % kChildren][49999] == round - 1);
          tine::parallel_for(2, [&](size_t j) {
            if (j == 1)
              next[i].assign(50000, round);
            else
              Dawdle();
          });
          for (size_t at = i; at < striped.size(); at += kChildren) striped[at] = round;
          for (uint32_t& count : counts) ++count;
          made[i] = std::vector<size_t>();
        },
        {.reduce = {tine::sum(counts)}});
    made = std::move(next);
  }
  assert(std::ranges::count(counts, 3 * kChildren) == 100000);
}
