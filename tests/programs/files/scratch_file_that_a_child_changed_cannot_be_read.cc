// A scratch file is never merged, so its old bytes must not pass for what a joined child left there.
//
// each: pwrite write resize replace grandchild size deliver
// stdout: sound
// failure: a child changed /tmp/\w+, and a scratch file is never merged

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <fstream>
#include <string>

int main(int /*argc*/, char** argv) {
  const std::string how = argv[1];
  const int scratch = open("/tmp/verdicts", O_RDWR | O_CREAT, 0600);
  const auto change = [=] { pwrite(scratch, "F", 1, 0); };
  char verdict = 0;

  tine::fork(change).join();
  ftruncate(scratch, 0);
  pwrite(scratch, ".", 1, 0);
  tine::fork(change, {.keep = tine::only()}).join();
  assert(pread(scratch, &verdict, 1, 0) == 1 && verdict == '.');
  std::puts("sound");

  auto child = tine::fork([&] {
    if (how == "write") return void(write(scratch, "F", 1));
    if (how == "resize") return void(ftruncate(scratch, 0));
    if (how == "replace") return void(std::ofstream("/tmp/verdicts") << "F");
    return how == "grandchild" ? tine::fork(change).join() : change();
  });
  std::rename("/tmp/verdicts", "/tmp/renamed");
  child.join();
  if (how == "size") return lseek(scratch, 0, SEEK_END) < 0 ? 1 : 0;
  if (how == "deliver") return std::rename("/tmp/renamed", "verdicts");
  lseek(scratch, 0, SEEK_SET);
  read(scratch, &verdict, 1);
}
