// A child's text goes to the file that its stdout was at the fork, whatever its parent does before the join.
//
// stdout: outside
// file: first=first\n
// file: renamed=second\n
// file: lent=lent\nafter\n

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

int main() {
  const int outside = dup(STDOUT_FILENO);
  std::freopen("first", "w", stdout);
  auto first = tine::fork([] { std::puts("first"); });
  std::freopen("second", "w", stdout);
  auto second = tine::fork([] { tine::fork([] { std::puts("second"); }).join(); });
  const int log = open("lent", O_WRONLY | O_CREAT, 0644);
  std::fclose(stdout);
  std::rename("second", "renamed");
  dup2(log, STDOUT_FILENO);
  auto third = tine::fork([=] { dprintf(log, "lent\n"); });
  dup2(outside, STDOUT_FILENO);
  for (auto* child : {&second, &third, &first}) child->join();
  dprintf(log, "after\n");
  dprintf(STDOUT_FILENO, "outside\n");
}
