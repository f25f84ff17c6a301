"""A program with an output that neither compresses nor repeats another's."""

# Its arguments are the MiB to write to wave.fst, a seed, and optionally how many turns to spin first.
NOISE = r"""
#include <cstdio>
#include <cstdlib>
#include <random>
int main(int count, char** argv) {
  for (volatile long turns = count > 3 ? std::atol(argv[3]) : 0; turns > 0;) turns = turns - 1;
  std::mt19937_64 random(std::atoi(argv[2]));
  FILE* wave = std::fopen("wave.fst", "w");
  for (int kibibytes = std::atoi(argv[1]) << 10; kibibytes > 0; --kibibytes) {
    unsigned long words[128];
    for (auto& word : words) word = random();
    std::fwrite(words, sizeof words, 1, wave);
  }
}
"""
