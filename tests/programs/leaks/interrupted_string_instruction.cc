// A copy that runs into a bad page fails in the same way wherever earlier page faults interrupted it.
//
// stdout_like: (?s).+

#include <cstdint>
#include <cstdlib>
#include <cstring>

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
    memcpy(malloc(1 << 26), &end - 100003, *static_cast<volatile size_t*>(new size_t(1 << 26))), Show(source);
  });
  Probe("straddling load", [] {
    for (char* at = &end;; at += 7) *reinterpret_cast<volatile uint64_t*>(at);
  });
}
