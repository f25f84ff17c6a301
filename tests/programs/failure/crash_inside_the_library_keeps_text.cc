// A task that crashes in the middle of printf, holding its lock, still fails cleanly with its earlier text.
//
// stdout: before
// failure: .

#include <cstdio>

const char* volatile bad = reinterpret_cast<const char*>(8);

int main() {
  printf("before\n");
  printf("%s%d", bad, 1);
}
