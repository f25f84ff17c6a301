// `other` is the first maker, and not the task that joined an append.
//
// each: after beside
// conflict: file=result task=0.1 other=0.0.0
// file: result=wa

#include <tine/tine.h>

#include <cstdio>

void Write(const char* mode) { fputs(mode, fopen("result", mode)); }

int main(int, char** argv) {
  const auto work = [](size_t i) {
    if (i == 1) return Write("w");
    for (const char* mode : {"w", "a"}) tine::fork([=] { Write(mode); }).join();
  };
  if (argv[1][0] == 'b') tine::parallel_for(2, work);
  for (size_t i = 0; i < 2; ++i) tine::fork([&] { work(i); }).join();
}
