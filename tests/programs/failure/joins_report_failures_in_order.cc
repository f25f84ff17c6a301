// join_next throws and goes on, join_all returns the rest, and parallel_for joins all before it throws the first.
//
// stdout: 0.1 1
// stdout: 0.3 3
// stdout: 0.5 5
// stdout: 0.6 0
// stdout: 0.8 1
// steps: 0.0 0.1 0.2 0.3 0.4 0.5 0.6 0.7 0.8 0.9 0.10 0.11

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <stdexcept>

int done[6];

void FailIfOdd(size_t i) {
  ++done[i];
  if (i % 2) throw std::runtime_error("odd");
}
void Print(const tine::TaskFailed& failed) { printf("%s %zu\n", failed.task.c_str(), failed.index); }

int main() {
  auto group = tine::fork_each(6, FailIfOdd);
  for (int i = 0; i < 3; ++i) {
    try {
      group.join_next();
    } catch (const tine::TaskFailed& failed) {
      Print(failed);
    }
  }
  for (const auto& failed : group.join_all()) Print(failed);
  try {
    tine::fork([] { FailIfOdd(1); }).join();
  } catch (const tine::TaskFailed& failed) {
    Print(failed);
  }
  try {
    tine::parallel_for(5, FailIfOdd);
  } catch (const tine::TaskFailed& failed) {
    Print(failed);
  }
  for (int i = 0; i < 6; ++i) assert(done[i] == (i % 2 ? 0 : 2));
}
