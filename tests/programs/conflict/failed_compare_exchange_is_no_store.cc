// Nor is a load, or a copy of no bytes.

#include <tine/tine.h>

#include <atomic>
#include <cassert>
#include <cstring>

std::atomic<int> shared = 1;
volatile size_t none;
char bytes[8];

int main() {
  tine::parallel_for(2, [](size_t) {
    int expected = 0;
    assert(!shared.compare_exchange_strong(expected, 5) && shared.load() == 1);
    memset(bytes, 1, none);
    memcpy(bytes, "abc", none);
  });
}
