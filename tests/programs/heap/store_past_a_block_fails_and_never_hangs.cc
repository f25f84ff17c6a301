// The last block of a span is followed by the allocator's header of the next.
//
// failure: the heap is damaged at 0x

#include <tine/tine.h>

#include <vector>

std::vector<long*> rows(300);

int main(int argc, char**) {
  const int width = 7 + argc;
  tine::fork([&] {
    for (long*& row : rows) row = new long[width];
    for (long* row : rows) {
      for (int i = 0; i <= width; ++i) row[i] = -1;
    }
  }).join();
}
