// A function that is offered a large buffer stores only the part that it fills.
//
// input: word=abc
// flags: -fno-builtin

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cstring>

char rows[8][32];

int main() {
  auto task = tine::fork([] {
    snprintf(rows[0], 32, "%s", "abc");
    strcpy(rows[1], "abc");
    fgets(rows[2], 32, fopen("/in/word", "r"));
    fread(rows[3], 1, 32, fopen("/in/word", "r"));
    read(open("/in/word", O_RDONLY), rows[4], 32);
    sscanf("abc def", "%31s", rows[5]);
    strncat(rows[6], "abcdef", 3);
    memccpy(rows[7], "abcdef", 'c', 7);
  });
  for (auto& row : rows) memset(row + 4, '!', 28);
  task.join();
  for (auto& row : rows) assert(!strcmp(row, "abc") && row[4] == '!');
}
