// A stream of the program's own is ordinary memory, even if it uses cout's buffer.
//
// conflict: task=0.2 other=0.1

#include <tine/tine.h>

#include <cassert>
#include <iostream>

std::ostream plain(std::cout.rdbuf());

int main() {
  tine::fork([] { plain << std::hex; }).join();
  assert(plain.flags() & std::ios::hex);
  tine::parallel_for(2, [](size_t i) { plain.precision(10 + i); });
}
