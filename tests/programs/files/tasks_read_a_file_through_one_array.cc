// Each task has its own position, so each can read a whole file through one global array, after a seek.

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <string>

char scratch[4096];
size_t sizes[2];

std::string ReadRest(int file) {
  std::string text;
  lseek(file, 0, SEEK_SET);
  for (long count; (count = read(file, scratch, sizeof scratch)) > 0;) text.append(scratch, count);
  return text;
}

int main() {
  const int file = open("/tmp/text", O_RDWR | O_CREAT, 0644);
  const std::string text(10'000, 'x');
  pwrite(file, text.data(), text.size(), 0);
  for (size_t& size : sizes) tine::fork([&size, file] { size = ReadRest(file).size(); }).join();
  assert(tine::fork([=] { return lseek(file, 0, SEEK_SET), read(file, scratch, sizeof scratch); }).join() ==
         sizeof scratch);
  assert(ReadRest(file) == text && sizes[0] == text.size() && sizes[1] == text.size());
}
