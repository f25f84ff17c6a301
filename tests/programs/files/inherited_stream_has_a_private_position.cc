// The same holds for a std::ifstream, although its position lives among the parent's locals.
//
// input: numbers=1 2 3

#include <tine/tine.h>

#include <cassert>
#include <fstream>

int main() {
  std::ifstream stream("/in/numbers");
  const auto next = [&] {
    int number = 0;
    stream >> number;
    return number;
  };
  assert(next() == 1);
  tine::parallel_for(3, [&](size_t) { assert(next() == 2); });
  assert(next() == 2);
}
