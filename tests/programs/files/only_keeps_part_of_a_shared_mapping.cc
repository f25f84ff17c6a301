// Children's stores to the part that is kept come with their joins, and are not theirs to write to the file.
//
// stdout: ab

#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <span>

int main() {
  const int file = open("/out/table", O_RDWR | O_CREAT, 0644);
  ftruncate(file, 8192);
  const std::span row(static_cast<char*>(mmap(nullptr, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) + 5000, 2);
  tine::parallel_for(2, [&](size_t i) { row[i] = "ab"[i]; }, {.keep = tine::only(row)});
  char text[3] = {};
  pread(file, text, 2, 5000);
  puts(text);
  unlink("/out/table");
}
