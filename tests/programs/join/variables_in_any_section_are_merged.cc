// A variable in a section with a name of the program's own is a global like any other.

#include <tine/tine.h>

#include <cassert>

[[gnu::section("counters")]] int registered[2] = {1, 1};
[[gnu::section(".noinit")]] int uninitialised[2];
[[gnu::section(".private.data")]] int named_like_tines[2] = {1, 1};
[[gnu::section(".private.bss")]] int named_like_tines_too[2];
extern int __start_counters[], zeroed[2];
asm(".pushsection .sram,\"aw\",@nobits; .balign 4; zeroed: .zero 8; .popsection");

int main() {
  int* volatile arrays[] = {registered, uninitialised, named_like_tines, named_like_tines_too, zeroed};
  tine::parallel_for(2, [&](size_t i) {
    for (int* array : arrays) array[i] = 7;
  });
  for (const int* array : arrays) assert(array[0] == 7 && array[1] == 7);
  assert(__start_counters[1] == 7);
}
