// A descendant's store counts although arithmetic then brings the value back.
//
// conflict: task=0.1 other=0.0 symbol=count

#include <tine/tine.h>

#include <atomic>

std::atomic<char> count, beside;

int main() {
  tine::parallel_for(2, [](size_t) {
    tine::fork([] { tine::fork([] { count = 1, ++beside; }).join(); }).join();
    --count, --beside;
  });
}
