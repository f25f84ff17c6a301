// After joining a child that kept everything and moved an inherited file, its parent must seek before it uses that file.
// It does not matter how the child moved it, nor whether a system call was needed.
//
// each: read lseek tell buffered wide closed reopened replaced nested write appended folder later_child
// failure: a child moved on in /tmp(/text)?, so since its join there is no position there: seek
// stdout: sound so far

#include <fcntl.h>
#include <sys/syscall.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cwchar>
#include <fstream>
#include <functional>
#include <string>

int main(int, char** argv) {
  const std::string how = argv[1];
  std::ofstream("/tmp/text") << "abcdef";
  const int descriptor = open("/tmp/text", O_RDWR | (how == "appended" ? O_APPEND : 0));
  const int folder = open("/tmp", O_RDONLY);
  FILE* file = fopen("/tmp/text", "r");
  how == "wide" ? fgetwc(file) : fgetc(file);
  char bytes[512];

  std::function<void()> move = [&] { read(descriptor, bytes, 1); }, use = move;
  if (how == "lseek") move = [&] { lseek(descriptor, 3, SEEK_SET); };
  if (how == "tell") use = [&] { lseek(descriptor, 0, SEEK_CUR); };
  if (how == "buffered") move = use = [&] { fgetc(file); };
  if (how == "wide") move = use = [&] { fgetwc(file); };
  if (how == "closed" || how == "reopened") use = [&] { fgetc(file); };
  if (how == "closed") move = [&] { fgetc(file), fclose(file); };
  if (how == "reopened") move = [&] { fgetc(file), freopen("/dev/null", "r", file); };
  if (how == "replaced") move = [&] { dup2(open("/dev/zero", O_RDONLY), descriptor), read(descriptor, bytes, 1); };
  if (how == "nested") move = [=] { tine::fork(move).join(); };
  if (how == "write" || how == "appended") move = use = [&] { write(descriptor, "x", 1); };
  if (how == "folder") move = use = [&] { syscall(SYS_getdents64, folder, bytes, 48); };
  if (how == "later_child") use = [=] { tine::fork(use, {.keep = tine::only()}).join(); };

  tine::fork(move, {.keep = tine::only()}).join();
  tine::fork([&] { tine::fork(move).join(); }, {.keep = tine::only()}).join();
  use();
  tine::fork(move).join();
  lseek(descriptor, 0, SEEK_SET), lseek(folder, 0, SEEK_SET), assert(fseek(file, 0, SEEK_SET) == 0);
  if (how == "wide") assert(fgetwc(file) == L'a');
  if (how == "buffered") assert(fgetc(file) == 'a');
  use();
  puts("sound so far");
  tine::fork(move).join();
  use();
}
