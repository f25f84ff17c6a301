// A terabyte that one child allocates and another frees is not lost: there is room for only some fifty of them.

#include <tine/tine.h>
#include <unistd.h>

int main() {
  for (int round = 0; round < 100; ++round) {
    char* block = tine::fork([] { return new char[size_t{1} << 40]; }).join();
    tine::fork([=] { delete[] block; }).join();
  }
}
