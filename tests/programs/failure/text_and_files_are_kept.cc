// However a task fails, its unflushed text and its files are kept, and so are those of the children that it joined.
//
// each: throw abort exit _exit segv overflow ticks
// stdout: grandchild printf cout root
// file: stdio=unflushed
// file: output=o

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <span>
#include <string_view>

volatile int zero;

int Recurse(int depth) {
  volatile char frame[1000];
  frame[0] = 0;
  return Recurse(depth + 1) + frame[0];
}

int main(int, char** argv) {
  auto group = tine::fork_each(1,
                               [how = std::string_view(argv[1])](size_t) {
                                 tine::fork([] { printf("grandchild "); }).join();
                                 printf("printf ");
                                 std::cout << "cout ";
                                 fputs("unflushed", fopen("/out/stdio", "w"));
                                 tine::output("output", std::as_bytes(std::span("o", 1)));
                                 if (how == "throw") throw 1;
                                 if (how == "abort") abort();
                                 if (how == "exit") exit(1);
                                 if (how == "_exit") _exit(1);
                                 if (how == "segv") *reinterpret_cast<volatile int*>(zero) = 1;
                                 if (how == "overflow") Recurse(0);
                                 while (zero == 0) {
                                 }
                               },
                               {.max_ticks = 1000000});
  assert(group.join_all().size() == 1);
  puts("root");
}
