// Of two siblings, one ends at once and the other never does.
#include <tine/tine.h>

int main() {
  tine::parallel_for(2, [](std::size_t index) {
    for (volatile bool goes_on = index == 1; goes_on;) {
    }
  });
}
