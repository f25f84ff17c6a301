// Stdin cannot seek, so only children that keep less than everything may read it before their parent does.
//
// each: stdio cin unsynced
// stdin: abcdef
// logged
// failure: a child moved on in /dev/stdin
// stdout: abb

#include <tine/tine.h>

#include <cstdio>
#include <iostream>
#include <string>

int main(int, char** argv) {
  const std::string how = argv[1];
  std::ios::sync_with_stdio(how != "unsynced");
  const auto next = [&]() -> char { return how == "stdio" ? getchar() : std::cin.get(); };
  std::cout << next();
  std::cout << tine::fork(next, {.keep = tine::only()}).join();
  std::cout << next() << std::endl;
  tine::fork(next).join();
  next();
}
