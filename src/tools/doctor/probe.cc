// The Tine program with which `tine doctor` tries the compiler and the sandbox.
#include <tine/tine.h>

int main() {
  int joined[2] = {};
  tine::parallel_for(2, [&](std::size_t i) { joined[i] = 1; });
  return joined[0] + joined[1] == 2 ? 0 : 1;
}
