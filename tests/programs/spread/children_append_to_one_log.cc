// Appends come in the order of the joins, wherever the children ran.
//
// file_like: log=boot\n(?:(?:a\n){40000}(?:b\n){40000}){12}end\n

#include <tine/tine.h>

#include <cstdio>

int main() {
  FILE* log = fopen("log", "w");
  fputs("boot\n", log);
  tine::parallel_for(24,
                     [=](size_t i) {
                       for (volatile int turn = 0; turn < 30'000'000;) turn = turn + 1;
                       for (int line = 0; line < 40'000; ++line) fputs(i % 2 == 0 ? "a\n" : "b\n", log);
                     },
                     {.keep = tine::only()});
  fputs("end\n", log);
}
