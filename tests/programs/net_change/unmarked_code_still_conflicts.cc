// Without marks, two changes to one byte conflict, even to the same new value.
//
// flags: -fno-tine-marks
// conflict: task=0.1 other=0.0 symbol=shared+2

#include <tine/tine.h>

int shared;

int main() {
  tine::parallel_for(2, [](size_t) { shared = 0x10000; });
}
