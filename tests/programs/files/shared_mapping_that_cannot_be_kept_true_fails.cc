// A mapping is a copy. Whatever would leave it different from its file fails the task.
//
// each: twice childs truncated
// failure: mapped (twice )?with MAP_SHARED

#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <string>

int main(int, char** argv) {
  const std::string use = argv[1];
  const int file = open("/tmp/data", O_RDWR | O_CREAT, 0644);
  write(file, "abc", 3);
  const auto map = [=](int protection) { mmap(nullptr, 3, protection, MAP_SHARED, file, 0); };
  if (use == "childs") {
    tine::fork([=] { map(PROT_READ); }).join();
    pwrite(file, "x", 1, 0);
  }
  map(PROT_READ | PROT_WRITE);
  if (use == "twice") map(PROT_READ);
  if (use == "truncated") ftruncate(file, 1);
}
