// A child's stdout appears in its parent's, even if that is a file. A copy of the first stdout still leads outside.
//
// stdout: outside 0
// stdout: outside 1
// stdout: restored
// file: log=before\nchild 0\nerror 0\ngrandchild\nchild 1\nerror 1\nfailed\nafter\n
// file: inner=grandchild\n

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cstdlib>
#include <iostream>

int main() {
  const int outside = dup(STDOUT_FILENO);
  assert(std::freopen("/out/log", "w", stdout) && dup2(STDOUT_FILENO, STDERR_FILENO) == STDERR_FILENO);
  std::puts("before");
  tine::parallel_for(2, [&](size_t i) {
    std::cout << "child " << i << std::endl;
    std::fprintf(stderr, "error %zu\n", i);
    dprintf(outside, "outside %zu\n", i);
    if (i == 1) assert(std::freopen("/out/inner", "w", stdout));
    tine::fork([] { std::puts("grandchild"); }).join();
  });
  assert(tine::fork_each(1, [](size_t) { std::puts("failed"), std::exit(1); }).join_all().size() == 1);
  std::puts("after");
  std::fflush(stdout);
  dup2(outside, STDOUT_FILENO);
  tine::fork([] { std::puts("restored"); }).join();
}
