// Calls that the optimiser turns into jumps use no stack, and must not hang either.

#include <tine/tine.h>

#include <cassert>

volatile bool forever = true;

void Pong();
[[gnu::noinline]] void Ping() {
  if (forever) Pong();
}
[[gnu::noinline]] void Pong() {
  if (forever) Ping();
}
void Alone() {
  if (forever) Alone();
}

int main() {
  auto group = tine::fork_each(2, [](size_t i) { i == 0 ? Alone() : Ping(); }, {.max_ticks = 10000});
  assert(group.join_all().size() == 2);
}
