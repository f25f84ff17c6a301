// Two children that each add to one counter conflict, at the lowest byte that both changed.
//
// conflict: task=0.1 other=0.0 symbol=counter+1

#include <tine/tine.h>

#include <atomic>

std::atomic<int> counter;

int main() {
  tine::parallel_for(2, [](size_t) { counter += 256; });
}
