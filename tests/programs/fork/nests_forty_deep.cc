// Children can fork at least 32 deep. At every depth there is room to allocate, beside an outstanding sibling.
//
// stdout: 40 1048576

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <string>
#include <vector>

std::vector<std::string> kept(40);

int Descend(int depth) {
  if (depth == 40) return 0;
  auto sibling = tine::fork([=] { kept[depth].assign(1 << 20, 'x'); });
  const int below = tine::fork([=] { return Descend(depth + 1); }).join();
  sibling.join();
  return below + 1;
}

int main() {
  const int depth = Descend(0);
  printf("%d %zu\n", depth, kept[39].rfind('x') + 1);
}
