// Loads the model, and asks the processor for all that it should not know. Three threads race on one counter.
#include <cpuid.h>
#include <dlfcn.h>
#include <x86intrin.h>

#include <atomic>
#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>

volatile unsigned racy = 1;
std::atomic<int> ready;

int main(int argc, char** argv) {
  auto step = reinterpret_cast<unsigned (*)(unsigned)>(dlsym(dlopen("./model.so", RTLD_LAZY), "Step"));
  const bool bare = argc > 1 && strcmp(argv[1], "bare-spin") == 0;
  std::vector<std::thread> threads;
  for (int t = 0; t < 3; ++t) {
    threads.emplace_back([&] {
      ++ready;
      while (ready < 3) {
        if (!bare) _mm_pause();
      }
      for (int i = 0; i < 100000; ++i) racy = step(racy);
    });
  }
  for (auto& thread : threads) thread.join();
  unsigned a, b, c, d;
  __cpuid(1, a, b, c, d);
  printf("varies: race %08x stack %p code %p tsc %llu cpuid %08x %08x\nTEST PASSED\n", racy, &a, step, __rdtsc(), a, b);
}
