// The C library has one table for hsearch, so the parent could keep only one child's.
//
// conflict: task=0.1 other=0.0

#include <search.h>
#include <tine/tine.h>

int main() {
  tine::parallel_for(2, [](size_t) { hcreate(10); });
}
