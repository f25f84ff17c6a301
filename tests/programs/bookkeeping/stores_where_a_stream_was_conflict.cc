// Two children that store where a stream was abandoned conflict, as anywhere else.
//
// conflict: task=0.1 other=0.0

#include <tine/tine.h>

#include <fstream>

alignas(64) int arena[160];

int main() {
  new (arena) std::ifstream;
  tine::parallel_for(2, [](size_t i) { arena[68] = i == 0 ? 1 : 256; });
}
