// A static that was initialised before the fork, or by one child alone, is initialised once and never conflicts.
//
// stdout: made a
// stdout: made b

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <string>

template <char kName>
const std::string& Cached() {
  static const std::string value = (printf("made %c\n", kName), std::string(50, kName));
  return value;
}

int main() {
  Cached<'a'>();
  tine::parallel_for(4, [](size_t i) { assert(Cached<'a'>()[49] == 'a' && (i != 2 || Cached<'b'>()[49] == 'b')); });
  assert(Cached<'b'>() == std::string(50, 'b'));
}
