// The child's file is not merged, so stores to the mapping that its join brings would reach no file.
//
// each: mapped grown unlinked
// failure: a child left .* mapped with MAP_SHARED

#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <string>

int main(int, char** argv) {
  const std::string how = argv[1];
  const int file = open("/tmp/data", O_RDWR | O_CREAT, 0644);
  write(file, "abc", 3);
  if (how == "unlinked") unlink("/tmp/data");
  const auto map = [=] { return mmap(nullptr, 3, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0); };
  void* pages = how == "grown" ? map() : nullptr;
  tine::fork([&] {
    pages = pages == nullptr ? map() : mremap(pages, 3, 8192, MREMAP_MAYMOVE);
    *static_cast<char*>(pages) = 'x';
  }).join();
}
