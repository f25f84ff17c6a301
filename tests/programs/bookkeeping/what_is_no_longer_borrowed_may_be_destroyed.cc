// A child may destroy what its parent has taken back from the library, or a file stream along with its tie.

#include <tine/tine.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

int main() {
  char *state = new char[64], *own_state = new char[64];
  setstate(initstate(1, state, 64));
  random_data own_generator{};
  initstate_r(1, own_state, 64, &own_generator);
  auto* tied = new std::ostringstream;
  auto* file = new std::ofstream("/dev/null");
  file->tie(tied);
  tine::fork([&] {
    delete[] state;
    delete[] own_state;
    delete file;
    delete tied;
  }).join();
}
