// No call and no store changes an input, and a missing one is an error.
//
// input: words=alpha

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cstring>

bool Fails(void (*body)()) {
  return !tine::fork_each(1, [=](size_t) { body(); }).join_all().empty();
}

int main() {
  assert(!fopen("/in/words", "w") && !fopen("/in/words", "r+") && !fopen("/in/new", "w") && unlink("/in/words") == -1);
  assert(write(open("/in/words", O_RDONLY), "x", 1) == -1 && !fopen("/in/missing", "r"));
  assert(Fails([] { const_cast<volatile std::byte&>(tine::input("words")[0]) = std::byte{0}; }));
  assert(Fails([] { tine::input("missing"); }));
  assert(!memcmp(tine::input("words").data(), "alpha", 5));
}
