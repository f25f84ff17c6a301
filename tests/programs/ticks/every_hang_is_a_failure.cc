// Any loop that might not end passes max_ticks, with or without side effects, and no handler can stop that.
//
// stdout_like: (.*ticks.*\n){8}

#include <tine/tine.h>

#include <cstdio>

volatile unsigned one = 1;
unsigned plain = 1;

void (*const kHangs[])() = {
    [] {
      while (one) {
      }
    },
    [] {
      while (true) {
      }
    },
    [] {
      for (unsigned odd = one; odd != 0; odd += 2) {
      }
    },
    [] {
      while (plain) {
      }
    },
    [] {
      for (unsigned char i = 0, end = one; i < 255 + end; ++i) plain += i;
    },
    [] {
      if (one) goto middle;
    top:
      plain += one;
    middle:
      plain ^= one;
      if (one) goto top;
    },
    [] {
      while (true) {
        try {
          throw 1;
        } catch (...) {
        }
      }
    },
    [] {
      try {
        while (one) {
        }
      } catch (...) {
      }
    },
};

int main() {
  auto group = tine::fork_each(std::size(kHangs), [](size_t i) { kHangs[i](); }, {.max_ticks = 10000});
  for (const auto& failed : group.join_all()) puts(failed.what());
}
