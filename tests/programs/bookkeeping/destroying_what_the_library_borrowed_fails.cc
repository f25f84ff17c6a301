// A child cannot take back what its parent lent to a stream, to random or to the environment, so it must not destroy that.
//
// each: freed destroyed tied putenv deep initstate setstate
// failure: a child destroyed .* which its parent still uses

#include <tine/tine.h>

#include <cstdlib>
#include <cstring>
#include <iostream>
#include <optional>
#include <sstream>

int main(int, char** argv) {
  const std::string mode = argv[1];
  auto* on_heap = new std::ostringstream;
  std::optional<std::ostringstream> in_place(std::in_place);
  char* variable = strdup("NAME=value");
  putenv(variable);
  std::cin.tie(mode == "tied" ? on_heap : nullptr);
  std::streambuf* const usual = std::cout.rdbuf(mode == "freed" ? on_heap->rdbuf() : in_place->rdbuf());
  char *first_state = new char[64], *second_state = new char[64];
  initstate(1, first_state, 64);
  initstate(2, second_state, 64);
  if (mode == "setstate") setstate(first_state);
  tine::fork([&] {
    static char own_state[64];
    initstate(3, own_state, sizeof own_state);
    if (mode == "initstate") delete[] second_state;
    if (mode == "setstate") delete[] first_state;
    std::cout.rdbuf(usual);
    std::cin.tie(nullptr);
    unsetenv("NAME");
    if (mode == "freed" || mode == "tied") delete on_heap;
    if (mode == "destroyed") in_place.reset();
    if (mode == "putenv") free(variable);
    if (mode == "deep") tine::fork([&] { free(variable); }).join();
  }).join();
  std::cout.rdbuf(usual);
}
