// The first stack, the environment, the auxiliary vector, the stack protector and the thread's block are all fixed.
//
// stdout_like: (?s).+

#include <pthread.h>
#include <sys/auxv.h>

#include <cstdint>
#include <cstdio>

#include "probe.h"

int main(int argc, char** argv, char** environment) {
  printf("%d %s %p %p %s\n", argc, argv[0], argv, __builtin_frame_address(0), program_invocation_name);
  while (*environment) puts(*environment++);
  for (auto* entry = reinterpret_cast<uint64_t*>(environment + 1); entry[0] != AT_NULL; entry += 2)
    printf("%lu=%lx ", entry[0], entry[1]);
  for (int type = 0; type < 64; ++type) Show(getauxval(type));
  Probe("AT_RANDOM", [] { Show(reinterpret_cast<void*>(getauxval(AT_RANDOM)), 16); });
  Probe("AT_EXECFN", [] { puts(reinterpret_cast<char*>(getauxval(AT_EXECFN))); });
  Probe("thread block", [] { Show(reinterpret_cast<void*>(pthread_self()), 2304); });  // With the canary and rseq.
  Probe("above main", [=] {
    for (auto* at = reinterpret_cast<char*>(argv) - 1024;; at += 64) Show(at, 64);
  });
}
