// Stores of the value already there conflict at -O0 too, by whatever route they reach the parent's local.
//
// each: assignment returned_object copy fill
// flags: -O0
// conflict: task=0.1 other=0.0 address=stdout
// stdout_like: 0x[0-9a-f]+\n

#include <tine/tine.h>

#include <algorithm>
#include <cstdio>
#include <string_view>

struct Big {
  long words[20];
};

Big Zeros() { return {}; }

int main(int, char** argv) {
  Big local = {};
  printf("%p\n", &local);
  tine::parallel_for(2, [&, how = std::string_view(argv[1])](size_t) {
    if (how == "assignment") local.words[0] = 0;
    if (how == "returned_object") new (&local) Big(Zeros());
    if (how == "copy") local = Zeros();
    if (how == "fill") std::ranges::fill(local.words, 0);
  });
}
