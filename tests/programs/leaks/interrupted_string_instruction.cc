// A copy that runs into a bad page fails in the same way wherever earlier page faults interrupted it.
//
// stdout_like: (?s).+

#include <cstdint>
#include <cstdlib>

#include "probe.h"

extern char end;
char source[1 << 20];

int main() {
  Probe("rep stosb", [] {
    char* to = source;
    size_t count = 1 << 30;
    asm volatile("rep stosb" : "+D"(to), "+c"(count) : "a"(0) : "memory");
  });
  Probe("rep movsb", [] {
    void* to = malloc(1 << 26);
    const char* from = &end - 100003;
    size_t count = 1 << 26;
    asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(count) : : "memory");
  });
  Probe("straddling load", [] {
    for (char* at = &end;; at += 7) *reinterpret_cast<volatile uint64_t*>(at);
  });
}
