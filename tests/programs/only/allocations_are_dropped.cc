// What a child allocated goes with it: there is room for only some fifty of these.

#include <tine/tine.h>

int main() {
  tine::parallel_for(200,
                     [](size_t) {
                       char* volatile block = new char[size_t{1} << 40];
                       *block = 1;
                     },
                     {.keep = tine::only()});
}
