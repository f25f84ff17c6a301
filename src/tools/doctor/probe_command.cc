// The ordinary Linux program with which `tine doctor` tries commands as tests.
#include <sys/wait.h>
#include <unistd.h>

int main() {
  if (fork() == 0) return 0;
  int status = 1;
  wait(&status);
  return status == 0 ? 0 : 1;
}
