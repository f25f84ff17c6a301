// For gdb to look at. Its argument says how it ends.
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

volatile long turns;
int status = 3;

int Twice(int x) { return 2 * x; }

void* Wait(void* unused) {
  pause();  // waits
  return unused;
}

void Spin(void) {
  for (;;) ++turns;  // spins
}

void Crash(int* at) {
  errno = 33;
  *at = 1;  // crashes
}

void Complain(void) {
  fputs("ERROR: tb.v:7: ", stdout);
  fflush(stdout);
  puts("the sum is wrong");
  fflush(stdout);  // complains
}

int main(int argc, char** argv) {
  const char* const how = argv[argc - 1];  // starts
  pthread_t other;
  if (strcmp(how, "crash") == 0 || strcmp(how, "deadlock") == 0) pthread_create(&other, NULL, Wait, NULL);
  usleep(1000);
  puts("begun");
  fflush(stdout);
  if (strcmp(how, "crash") == 0) Crash(NULL);
  if (strcmp(how, "deadlock") == 0) pthread_join(other, NULL);  // joins
  if (strcmp(how, "spin") == 0) Spin();
  if (strcmp(how, "complain") == 0) Complain();
  exit(strcmp(how, "exit") == 0 ? status : 0);  // exits
}
