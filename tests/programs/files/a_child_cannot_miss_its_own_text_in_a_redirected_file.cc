// A child's stdout reaches its parent's file at the join. Searching that file before then would find a clean log.
//
// each: stream name
// failure: /out/log was stdout or stderr at a fork
// file: log=MISMATCH

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

int main(int, char** argv) {
  FILE* log = fopen("log", "a+");
  dup2(fileno(log), STDOUT_FILENO);
  tine::fork([=] {
    fputs("MISMATCH", stdout), fflush(stdout);
    fseek(log, 0, SEEK_SET);
    fgetc(argv[1][0] == 's' ? log : fopen("log", "r"));
  }).join();
}
