// A stream that a child opened, failed to open or moved is open, failed or closed in its parent, and can be opened again.
//
// each: failed opened moved deep again
// input: word=abc

#include <tine/tine.h>

#include <cassert>
#include <fstream>
#include <string>

int main(int, char** argv) {
  const std::string mode = argv[1];
  std::ifstream in, other("/in/word");
  if (mode == "failed") {
    tine::fork([&] {
      in.open("/in/none");
      other.close();
      other.open("/in/none");
    }).join();
    assert(in.fail() && other.fail() && !other.is_open());
  } else if (mode == "opened") {
    tine::fork([&] { in.open("/in/word"); }).join();
    assert(in.is_open() && in.good());
    in.close();
    assert(!in.is_open() && in.good());
  } else if (mode == "moved") {
    tine::fork([&] { in = std::move(other); }).join();
    assert(in.is_open() && !other.is_open());
  } else if (mode == "deep") {
    tine::fork([&] { tine::fork([&] { in = std::move(other); }).join(); }).join();
    assert(in.is_open() && !other.is_open());
  } else {
    for (int round = 0; round < 2; ++round) {
      tine::fork([&] { assert((in.open("/in/word"), in.get()) == 'a'); }).join();
      assert(in.is_open());
      in.close();
    }
  }
  if (in.is_open()) {
    assert(in.get() == 'a');
    in.close();
  }
  in.open("/in/word");
  assert(in.get() == 'a');
}
