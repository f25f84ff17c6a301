// A reader may take several buffers in turn. It has no position whichever of them a child refilled.
//
// each: one_child two_children
// failure: a child moved on in /tmp/pages, so

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <string_view>

char buffers[2][4096];
long filled[2];
int turns;

int main(int, char** argv) {
  const int file = open("/tmp/pages", O_RDWR | O_CREAT, 0644);
  ftruncate(file, 4 * sizeof buffers);
  const auto refill = [=] { read(file, buffers[turns++ % 2], sizeof buffers[0]); };
  if (std::string_view(argv[1]) == "one_child") {
    tine::fork([=] { refill(), refill(); }).join();
  } else {
    tine::parallel_for(2, [=](std::size_t i) { filled[i] = read(file, buffers[i], sizeof buffers[i]); });
  }
  refill();
}
