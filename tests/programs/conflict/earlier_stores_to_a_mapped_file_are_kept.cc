// Files from before a conflict are kept, with what earlier joins brought to their mappings.
//
// each: memory file
// file: verdicts=PPP.
// file: twice=
// conflict: task=0.3

#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <string>

namespace {

volatile std::size_t shared;

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string how = argv[1];
  const int file = open("verdicts", O_RDWR | O_CREAT, 0644);
  write(file, "....", 4);
  char* verdicts = static_cast<char*>(mmap(nullptr, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  tine::parallel_for(4, [&](std::size_t i) {
    verdicts[i] = 'P';
    if (i >= 2 && how == "memory") shared = i;
    if (i == 2 || (i == 3 && how == "file")) creat("twice", 0644);
  });
}
