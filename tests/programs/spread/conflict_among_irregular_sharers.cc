// Children share the words of an array at random, so other nodes compare what they wrote. That finds nothing in the first
// round, and in the second the one word that two children write.
//
// conflict: task=0.45 other=0.41 symbol=words+2400000

#include <tine/tine.h>

#include <cassert>
#include <cstdint>

#include "dawdle.h"

constexpr size_t kWords = 400'000, kChildren = 24, kShared = 300'000;
uint64_t words[kWords];

size_t OwnerOf(size_t at) { return at == kShared ? 17 : (at * at * 0x9e3779b97f4a7c15 >> 40) % kChildren; }

int main() {
  for (size_t round = 0; round < 2; ++round) {
    tine::parallel_for(kChildren, [&](size_t child) {
      Dawdle();
      for (size_t at = 0; at < kWords; ++at) {
        if (OwnerOf(at) == child || (round == 1 && child == 21 && at == kShared)) words[at] = at;
      }
    });
    for (size_t at = 0; at < kWords; ++at) assert(words[at] == at);
  }
}
