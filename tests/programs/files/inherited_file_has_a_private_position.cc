// Each child reads on from where its parent was at the fork. Under only(...) it moves nobody else's position.
//
// input: digits=0123456789

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>

int main() {
  FILE* file = fopen("/in/digits", "r");
  const int fd = open("/in/digits", O_RDONLY);
  assert(fgetc(file) == '0' && lseek(fd, 1, SEEK_SET) == 1);
  const auto read_on = [&](size_t i) {
    char digit = 0;
    assert(fgetc(file) == '1' && read(fd, &digit, 1) == 1 && digit == '1');
    if (i % 2) fclose(file), close(fd);
  };
  tine::parallel_for(4, read_on, {.keep = tine::only()});
  tine::parallel_for(4, read_on);
  assert(fseek(file, 1, SEEK_SET) == 0 && lseek(fd, 1, SEEK_SET) == 1);
  read_on(1);
}
