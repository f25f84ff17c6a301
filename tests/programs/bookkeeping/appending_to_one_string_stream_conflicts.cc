// What a string stream holds is the program's data, not bookkeeping.
//
// conflict: task=0.1 other=0.0

#include <tine/tine.h>

#include <sstream>

int main() {
  std::ostringstream text;
  tine::parallel_for(2, [&](size_t i) { text << i; });
}
