// The job's failure names the root, and carries the first reason.
//
// failure: the deepest reason
// steps: 0.0.0 0.0

#include <tine/tine.h>
#include <unistd.h>

#include <stdexcept>

int main() {
  tine::fork([] { tine::fork([] { throw std::runtime_error("the deepest reason"); }).join(); }).join();
}
