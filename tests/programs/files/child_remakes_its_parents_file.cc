// A file belongs to the task that made it, whether that was before or after the fork. Only appending is no making.
//
// each: before after overwritten positioned
// conflict: task=0.0 other=0 file=report
// file: report=parent

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <string_view>

FILE* Make(const char* text) {
  FILE* file = fopen("/out/report", "w");
  fputs(text, file);
  fflush(file);
  return file;
}

int main(int, char** argv) {
  const std::string_view when = argv[1];
  FILE* file = when == "after" ? nullptr : Make("parent");
  auto task = tine::fork([=] {
    if (when == "overwritten") return rewind(file), void(fputs("child", file));
    if (when == "positioned") return void(pwrite(fileno(file), "child", 5, 6));
    Make("child");
  });
  if (when == "after") Make("parent");
  task.join();
}
