// Ticks do not depend on marks.
//
// flags: -O0 -fno-tine-marks
// failure: ticks

#include <tine/tine.h>
#include <unistd.h>

bool forever = true;

int main() {
  tine::fork(
      [] {
        while (forever) {
        }
      },
      {.max_ticks = 1000})
      .join();
}
