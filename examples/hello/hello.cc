#include <tine/tine.h>

#include <cstdio>

int main() {
  int squares[4] = {};
  tine::parallel_for(4, [&](std::size_t i) {
    squares[i] = i * i;
    std::printf("hello from task %s\n", tine::task_id().c_str());
  });
  std::printf("%d %d %d %d\n", squares[0], squares[1], squares[2], squares[3]);
}
