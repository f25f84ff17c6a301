// The job has failed, with the program's own exit code. Its text and files are kept.
//
// each: return exit
// failure: .
// exit_code: 3
// stdout: text
// file: made=contents

#include <cstdio>
#include <cstdlib>
#include <cstring>

int main(int, char** argv) {
  puts("text");
  fputs("contents", fopen("/out/made", "w"));
  if (!strcmp(argv[1], "exit")) exit(3);
  return 3;
}
