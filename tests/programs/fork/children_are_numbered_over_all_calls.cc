// The k-th child that T forks is T.k, whichever call forked it and whether or not it is joined.
//
// stdout: 0 0.0 0.1 0.2 0.4 0.4.0 0.4.1 0.5 0.5.0 0.5.1 0
// steps: 0.0 0.1 0.2 0.4.0 0.4.1 0.4 0.5.0 0.5.1 0.5

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

void Say() { printf("%s ", tine::task_id().c_str()); }

int main() {
  Say();
  tine::fork(Say).join();
  tine::parallel_for(2, [](size_t) { Say(); });
  tine::parallel_for(0, [](size_t) { Say(); });
  auto never_joined = tine::fork(Say);
  tine::parallel_for(2, [](size_t) {
    Say();
    tine::parallel_for(2, [](size_t) { Say(); });
  });
  puts(tine::task_id().c_str());
}
