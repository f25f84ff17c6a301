// A store to pages that another task has moved with mremap would be lost, so it conflicts.
//
// conflict: task=0.1

#include <sys/mman.h>
#include <tine/tine.h>

int main() {
  void* pages = mmap(nullptr, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  tine::parallel_for(2, [&](size_t i) {
    if (i == 0) pages = mremap(pages, 8192, 65536, MREMAP_MAYMOVE);
    if (i == 1) static_cast<char*>(pages)[5000] = 1;
  });
}
