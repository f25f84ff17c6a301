// The working folder starts as /out, so a program that knows nothing of Tine does not lose what it writes.
//
// file: sim.log=root
// file: waves/0.vcd=child

#include <tine/tine.h>

#include <fstream>

int main() {
  std::ofstream("sim.log") << "root";
  tine::fork([] { std::ofstream("./waves/0.vcd") << "child"; }).join();
}
