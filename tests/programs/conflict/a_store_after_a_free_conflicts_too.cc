// A store conflicts with a free that the parent made or merged since the fork, whoever made it, and however it stored.
//
// each: parent sibling nephew atomic many scattered
// conflict: task=0.0 address=stdout
// stdout_like: 0x[0-9a-f]+\n

#include <tine/tine.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

int main(int, char** argv) {
  const std::string how = argv[1];
  std::vector<char*> blocks(how == "many" ? 200'000 : 3);
  const size_t size = how == "scattered" ? 8 << 20 : 40;
  for (char*& block : blocks) block = static_cast<char*>(calloc(size, 1));
  char* const byte = blocks[1] + 30;
  printf("%p\n", byte);
  auto writer = tine::fork([&] {
    if (how == "atomic") return void(++std::atomic_ref(*byte));
    for (size_t at = 0; at + 30 < size; at += 50'000) byte[at] = 1;
  });
  const auto free_all = [&] {
    for (char* block : blocks) free(block);
  };
  if (how == "sibling" || how == "many") {
    tine::fork(free_all).join();
  } else if (how == "nephew") {
    tine::fork([&] { tine::fork(free_all).join(); }).join();
  } else {
    free_all();
  }
  writer.join();
}
