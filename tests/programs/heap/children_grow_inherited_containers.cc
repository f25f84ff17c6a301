// realloc and push_back in a child or a grandchild keep the old contents, for small and large blocks.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdlib>
#include <cstring>
#include <map>
#include <vector>

int main() {
  std::map<int, int> tree = {{0, 0}};
  std::vector<int> numbers = {1, 2, 3};
  char* blocks[2] = {strdup("small"), strcpy(static_cast<char*>(malloc(1 << 20)), "large")};
  tine::parallel_for(2, [&](size_t i) {
    blocks[i] = static_cast<char*>(realloc(blocks[i], 3 << 20));
    blocks[i][(3 << 20) - 1] = 'x';
    tine::fork([&] {
      for (int n = 1; n <= 5000; ++n) i == 0 ? numbers.push_back(n) : void(tree[n] = n);
    }).join();
  });
  assert(numbers[2] == 3 && numbers.back() == 5000 && tree.size() == 5001 && tree.at(77) == 77);
  assert(!strcmp(blocks[0], "small") && !strcmp(blocks[1], "large") && blocks[1][(3 << 20) - 1] == 'x');
  for (char* block : blocks) free(block);
}
