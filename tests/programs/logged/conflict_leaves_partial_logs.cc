// Children after a conflict, and those never joined, may not have finished their logs. A rerun does not need them.
//
// logged: yes
// conflict: task=0.2 other=0.1 symbol=shared

#include <tine/tine.h>
#include <unistd.h>

int shared;

int main() {
  auto never_joined = tine::fork([] {
    while (true) tine::io::now();
  });
  tine::parallel_for(20, [](size_t i) {
    for (size_t call = 0; call < 1 + 50 * i; ++call) shared = tine::io::now().time_since_epoch().count();
  });
}
