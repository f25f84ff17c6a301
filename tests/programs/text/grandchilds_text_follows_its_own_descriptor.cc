// Text goes where the descriptor that it was written to leads, whatever a task in between did with its others.
//
// file: log=starting\nmismatch\nsaved\ndone\nlate error\n
// file: test=own\n

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

int main() {
  freopen("/out/log", "w", stdout);
  dup2(STDOUT_FILENO, STDERR_FILENO);
  tine::fork([] {
    const int saved = dup(STDOUT_FILENO);
    freopen("/out/test", "w", stdout);
    fputs("starting\n", stderr);
    tine::fork([=] { fputs("mismatch\n", stderr), dprintf(saved, "saved\n"), puts("own"); }).join();
    fputs("done\n", stderr);
  }).join();
  auto late = tine::fork([] { fputs("late error\n", stderr); });
  freopen("/dev/null", "w", stdout);
  late.join();
}
