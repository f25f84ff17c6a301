// A task sees its own long fill when it reads it back or changes it again, and its sibling sees none of that.
//
// stdout: done

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <cstdlib>
#include <vector>

constexpr std::size_t kWords = 600'000;

[[gnu::noinline]] void Add(std::vector<long>& words, long amount) {
  for (std::size_t i = 0; i < kWords; ++i) words[i] += amount * i;
}

[[gnu::noinline]] void AddDownwards(std::vector<long>& words, long amount) {
  for (std::size_t i = kWords; i-- > 0;) words[i] += amount * i;
}

[[gnu::noinline]] void Check(const std::vector<long>& words, long amount) {
  for (std::size_t i = 0; i < kWords; ++i) assert(words[i] == long(amount * i));
}

void AddTwice(std::vector<long>& words, long before) {
  Check(words, before);
  Add(words, 1), Check(words, before + 1);
  AddDownwards(words, 1), Check(words, before + 2);
}

int main() {
  std::vector<long> words(kWords);
  AddTwice(words, 0);
  const auto dropped = [&](std::size_t child) {
    AddTwice(words, 2);
    if (child == 1) exit(1);
  };
  assert(tine::fork_each(4, dropped, {.keep = tine::only()}).join_all().size() == 1);
  tine::fork([&] { AddTwice(words, 2); }).join();
  Check(words, 4);
  Add(words, -4), Check(words, 0), Add(words, 4), Check(words, 4);
  puts("done");
}
