// Only the first children of a group are joined. The rest never end, nor do the children that they are joining.
//
// steps: 0.0 0.1 0.2

#include <tine/tine.h>

volatile bool forever = true;

int main() {
  auto group = tine::fork_each(12, [](size_t i) {
    if (i >= 3)
      tine::parallel_for(2, [](size_t) {
        while (forever) {
        }
      });
  });
  for (int i = 0; i < 3; ++i) group.join_next();
}
