// Two children that each take the next xalloc index would both get the same one, for different purposes.
//
// conflict: task=0.1 other=0.0

#include <tine/tine.h>

#include <ios>

int slots[2];

int main() {
  tine::parallel_for(2, [](size_t i) { slots[i] = std::ios_base::xalloc(); });
}
