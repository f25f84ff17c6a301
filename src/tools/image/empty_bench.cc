// The program of a job whose tests are all commands. Its root forks them before this would start. With no list, it
// stands for a job that was refused, and its argument says why.
#include <cstdio>

int main(int argc, char** argv) {
  if (argc > 1) std::fprintf(stderr, "%%Error: the job was refused: %s\n", argv[1]);
  return 1;
}
