// A child uses up what its parent had read ahead. The reader is torn even if its place is stored only after the end of
// the file, or without marks and just as it was.
//
// each: drained sought nested unmarked
// failure: a child moved on in /tmp/text, so

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <atomic>
#include <string>

int file;
char buffer[1024];
std::atomic<long> left;  // Arithmetic on it has no marks, as in a prebuilt library.

bool Skip() {
  if (left == 0) left += read(file, buffer, sizeof buffer);
  return left != 0 && left--;
}

void SkipRest() {
  while (read(file, buffer, sizeof buffer) > 0) continue;
  left = 0;
}

int main(int, char** argv) {
  const std::string how = argv[1], text(5000, 'x');
  file = open("/tmp/text", O_RDWR | O_CREAT, 0644);
  pwrite(file, text.data(), text.size(), 0);
  Skip();
  tine::fork([&] {
    if (how == "sought") lseek(file, 0, SEEK_SET);
    if (how == "drained" || how == "sought") SkipRest();
    if (how == "nested") tine::fork(SkipRest).join();
    for (size_t i = 0; how == "unmarked" && i < sizeof buffer; ++i) Skip();
  }).join();
  while (Skip()) continue;
}
