// Code that is given no real limit, but ends early, pays only for what it does. A negative length fails without a cap.

#include <tine/tine.h>

#include <algorithm>
#include <cassert>
#include <cstdint>
#include <cstring>
#include <list>
#include <set>
#include <string>
#include <vector>

volatile size_t no_limit = SIZE_MAX, sink;

[[gnu::noinline]] void Step(size_t i) {
  if (i == 100) throw i;
}

void EndEarly() {
  const std::string text = std::string(10'000, 'a') + "b";
  const size_t limit = no_limit;
  size_t at = 0;
  while (at < limit && text[at + 9'900] != 'b') ++at;
  assert(at == 100);
  try {
    for (size_t i = 0; i < limit; ++i) Step(i);
  } catch (size_t) {
  }
  assert(memchr(text.data(), 'b', limit) == &text.back() && memmem(text.data(), limit / 4, "ab", 2) == &text[9'999]);
  assert(memcmp(text.data(), text.data() + 1, limit / 4) < 0 && memcmp(text.data() + 1, text.data(), limit / 4) > 0);
  assert(text.rfind('a') == 9'999 && memrchr(text.data(), 'c', text.size()) == nullptr);
}

// The runtime has its own versions of these, which count.
void WalkContainers() {
  std::set<int> numbers;
  for (int size = 1; size < 40; ++size) {
    numbers.insert(size * 17 % 41);
    const std::vector<int> forwards(numbers.begin(), numbers.end());
    std::list<int> backwards(numbers.rbegin(), numbers.rend());
    backwards.reverse();
    assert(std::ssize(forwards) == size && std::ranges::is_sorted(forwards) && std::ranges::equal(forwards, backwards));
  }
}

int main() {
  tine::fork(EndEarly, {.max_ticks = 1000}).join();
  WalkContainers();
  std::vector<char> bytes(100);
  assert(tine::fork_each(1, [&](size_t) { memset(bytes.data(), 0, no_limit); }).join_all().size() == 1);
}
