// A free writes just the bytes that were copied, so a store to the next byte, or the one before, does not conflict.

#include <tine/tine.h>

#include <cstdlib>
#include <cstring>

struct Job {
  int id, status;
};

char copy[10'000];
int seen;

[[clang::optnone, gnu::noinline]] void Finish(Job* job) {
  seen = job->id;
  delete job;
}

int main() {
  for (const volatile size_t size : {1, 7, 64, 3071, 3072, 9001}) {
    char* const block = static_cast<char*>(calloc(1, size + 6));
    tine::parallel_for(2, [&](size_t i) {
      if (i == 0) return void(block[4] = block[5 + size] = 1);
      std::memcpy(copy, block + 5, size);
      free(block);
    });
  }
  Job* const job = new Job();
  tine::parallel_for(2, [=](size_t i) { i == 0 ? void(job->status = 1) : Finish(job); });
}
