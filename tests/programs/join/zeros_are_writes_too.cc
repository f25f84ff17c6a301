// A child that clears whole blocks clears them in its parent, although a snapshot leaves zero blocks out.

#include <tine/tine.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <cstring>
#include <vector>

char initialised[200000] = {1, 2, 3};

int main() {
  std::vector<char> heap(1 << 20, 1);
  tine::fork([&] {
    memset(heap.data(), 0, heap.size());
    memset(initialised, 0, sizeof initialised);
  }).join();
  const auto check = [&] { assert(std::ranges::count(heap, 0) == 1 << 20 && initialised[1] == 0); };
  check();
  tine::fork(check).join();
}
