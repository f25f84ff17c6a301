// A free writes its block, whether a function, a library or a child has copied it.
//
// each: function member library child grandchild beside_a_fork
// conflict: task=0.1

#include <tine/tine.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <string>
#include <utility>

[[gnu::noinline]] void Widen(long* to, const int* from, size_t count) {
  for (size_t i = 0; i < count; ++i) to[i] = from[i];
}

struct Table {
  [[gnu::noinline]] int At(size_t i) const { return numbers[i]; }
  [[gnu::noinline]] void Grow() {
    int* const larger = new int[2 * size];
    for (size_t i = 0; i < size; ++i) larger[i] = At(i);
    delete[] std::exchange(numbers, larger);
  }
  size_t size = 64;
  int* numbers = new int[size]();
};

Table table;
long* widened;
int copy[64];
char* text = strdup("a text that is on the heap");
char* (*volatile prebuilt)(const char*, size_t) = strndup;

void Copy(size_t half) { std::copy_n(table.numbers + half * table.size / 2, table.size / 2, copy + half * 32); }
void Store() { table.numbers[40] = text[20] = 7; }

int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "beside_a_fork") {
    tine::fork([] {}).join();  // So that the writer is 0.1, as below.
    auto writer = tine::fork(Store);
    tine::parallel_for(2, Copy);
    delete[] table.numbers;
    return writer.join(), 0;
  }
  tine::parallel_for(2, [&](size_t i) {
    if (i == 1) return Store();
    if (how == "member") return table.Grow();
    if (how == "library") return std::free(std::exchange(text, prebuilt(text, 100)));
    if (how == "function") {
      int* const old = table.numbers;
      long* const fresh = new long[table.size];
      Widen(fresh, old, table.size);
      widened = fresh;
      return delete[] old;
    }
    if (how == "child") tine::parallel_for(2, Copy);
    if (how == "grandchild") tine::fork([] { tine::parallel_for(2, Copy); }).join();
    delete[] table.numbers;
  });
}
