// Storing 1 and 256 changes different bytes, but both store all four.
//
// conflict: task=0.1 other=0.0 symbol=shared
// steps: 0.0 0.1

#include <tine/tine.h>

int shared;

int main() {
  tine::parallel_for(2, [](size_t i) { shared = i == 0 ? 1 : 256; });
}
