// A child's bytes are not added to another file of the same name, nor dropped in silence.
//
// conflict: task=0.0 other=0 file=log
// file: old=first
// file: log=second

#include <tine/tine.h>

#include <cstdio>
#include <fstream>

int main() {
  std::ofstream("log") << "first";
  auto child = tine::fork([] { std::ofstream("log", std::ios::app) << "child"; });
  std::rename("log", "old");
  std::ofstream("log") << "second";
  child.join();
}
