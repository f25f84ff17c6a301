// One child of thousands, and a grandchild of another, allocate far more than an even share. Their text appears once.
//
// stdout: 0.7 allocates
// stdout: 0.1500.1 allocates

#include <tine/tine.h>

#include <cassert>
#include <cstdio>

constexpr size_t kTerabyte = size_t{1} << 40;
char* kept[2];

void Allocate(char*& block) {
  printf("%s allocates\n", tine::task_id().c_str());
  block = new char[kTerabyte];
  block[0] = block[kTerabyte - 1] = 'x';
}

int main() {
  tine::parallel_for(2000, [](size_t i) {
    if (i == 7) Allocate(kept[0]);
    if (i == 1500)
      tine::parallel_for(2, [](size_t j) {
        if (j == 1) Allocate(kept[1]);
      });
  });
  for (char* block : kept) assert(block[0] == 'x' && block[kTerabyte / 2] == 0 && block[kTerabyte - 1] == 'x');
}
