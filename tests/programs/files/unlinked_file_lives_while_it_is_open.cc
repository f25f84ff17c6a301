// A file that has lost its name, to unlink or to rename, still works through its descriptors, and is no output.
// mkstemp reads the clock.
//
// logged: yes
// file: name=new

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>

std::string Contents(int descriptor) {
  char text[32] = "";
  assert(pread(descriptor, text, sizeof text - 1, 0) >= 0);
  return text;
}

int main() {
  char name[] = "/out/scratchXXXXXX";
  const int scratch = mkstemp(name);
  assert(write(scratch, "hel", 3) == 3 && unlink(name) == 0 && access(name, F_OK) == -1);
  const int copy = dup(scratch);
  assert(close(scratch) == 0 && write(copy, "lo", 2) == 2 && Contents(copy) == "hello");
  const auto append = [&](size_t) { assert(write(copy, "!", 1) == 1 && Contents(copy) == "hello!"); };
  tine::parallel_for(2, append, {.keep = tine::only()});
  assert(Contents(copy) == "hello");
  tine::parallel_for(2, append);

  std::ofstream("/out/name") << "old";
  std::ofstream("/out/next") << "new";
  const int replaced = open("/out/name", O_RDONLY), renamed = open("/out/next", O_RDONLY);
  assert(std::rename("/out/next", "/out/name") == 0 && Contents(replaced) == "old" && Contents(renamed) == "new");

  std::FILE* temporary = std::tmpfile();
  assert(std::fputs("kept", temporary) >= 0 && std::fflush(temporary) == 0 && Contents(fileno(temporary)) == "kept");
}
