// stdio, iostreams and exit handlers all print where a serial program would.
//
// stdout: printf cout puts
// stdout: printf cout puts
// stdout: exit handler
// stderr_like: cerr clog stderr cerr clog stderr

#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <iostream>

int main() {
  atexit([] { puts("exit handler"); });
  tine::parallel_for(2, [](size_t) {
    printf("printf ");
    std::cout << "cout ";
    puts("puts");
    std::cerr << "cerr ";
    std::clog << "clog ";
    fputs("stderr ", stderr);
  });
}
