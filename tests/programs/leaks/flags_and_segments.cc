// The flags and segment registers show nothing of signals or of the host, and setting them harms only the task itself.
//
// stdout_like: (?s).+

#include <cstdint>

#include "probe.h"

volatile char untouched[1 << 20];

#define TRY(code)                                            \
  Probe(code, [] {                                           \
    uint64_t out = 0;                                        \
    asm volatile("sub $128, %%rsp;" code "; add $128, %%rsp" \
                 : "+a"(out)                                 \
                 : "D"(untouched + 500001)                   \
                 : "rcx", "r11", "memory", "cc");            \
    Show(out);                                               \
  })

int main() {
  TRY("cmp %%eax, %%eax; movb $1, (%%rdi); pushfq; pop %%rax");
  TRY("mov $39, %%eax; cmp %%eax, %%eax; syscall; mov %%r11, %%rax");
  TRY("mov %%cs, %%eax");
  TRY("mov %%ss, %%eax");
  TRY("mov %%eax, %%fs");
  TRY("mov %%eax, %%gs");
  TRY("wrgsbase %%rax");
  TRY("wrfsbase %%rax");
  TRY("pushfq; orl $0x100, (%%rsp); popfq; nop");
  TRY("pushfq; orl $0x40000, (%%rsp); popfq; mov (%%rdi), %%eax");
  TRY("xor %%esp, %%esp; push %%rax");
  Probe("afterwards", [] { untouched[1] = 1; });
}
