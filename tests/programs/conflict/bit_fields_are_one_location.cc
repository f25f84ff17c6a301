// As in C++ itself, a run of bit-fields or a word of a vector<bool> is one location.
//
// each: bit_fields vector_bool
// conflict: task=0.1 other=0.0

#include <tine/tine.h>

#include <cstring>
#include <vector>

struct {
  unsigned a : 3, b : 3;
} fields;

int main(int, char** argv) {
  std::vector<bool> bits(64);
  tine::parallel_for(2, [&](size_t i) {
    if (!strcmp(argv[1], "vector_bool"))
      bits[i * 40] = true;
    else if (i == 0)
      fields.a = 1;
    else
      fields.b = 1;
  });
}
