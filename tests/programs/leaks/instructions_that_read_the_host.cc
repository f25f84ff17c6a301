// Counters, entropy, processor numbers and descriptor tables give one answer, or fail naming the instruction.
//
// stdout_like: (?s).+

#include <cassert>
#include <cstdint>
#include <string>

#include "probe.h"

#define TRY(name, code)                                                            \
  Check(name, [] {                                                                 \
    uint64_t a = 0, c = 0, d = 0, memory[2] = {};                                  \
    asm volatile(code : "+a"(a), "+c"(c), "+d"(d) : "D"(memory) : "memory", "cc"); \
    Show(a), Show(c), Show(d), Show(memory);                                       \
  })

void Check(const char* name, void (*body)()) {
  const std::string reason = Probe(name, body);
  assert(reason.empty() || reason.find(name) != reason.npos);
}

int main() {
  TRY("rdtsc", "rdtsc");
  TRY("rdtscp", "rdtscp");
  TRY("rdpmc", "rdpmc");
  TRY("rdpru", "rdpru");
  TRY("rdrand", "rdrand %%rax");
  TRY("rdseed", "rdseed %%rax");
  TRY("rdpid", "rdpid %%rax");
  TRY("rdpkru", "rdpkru");
  TRY("lsl", "mov $0x7b, %%ecx; lsl %%ecx, %%eax");
  TRY("lar", "mov $0x7b, %%ecx; lar %%ecx, %%eax");
  TRY("verr", "mov $0x7b, %%ecx; verr %%cx; setz %%al");
  TRY("sgdt", "sgdt (%%rdi)");
  TRY("sidt", "sidt (%%rdi)");
  TRY("sldt", "sldt %%eax");
  TRY("str", "str %%eax");
  TRY("smsw", "smsw %%eax");
  TRY("rdgsbase", "rdgsbase %%rax");
  TRY("rdfsbase", "rdfsbase %%rax");
  TRY("xbegin", "xbegin 1f; xend; 1:");
  TRY("tpause", "tpause %%ecx; setc %%al");
  TRY("vpaddd", "vpaddd %%zmm0, %%zmm0, %%zmm0");
  TRY("int", "mov $13, %%eax; push %%rbx; xor %%ebx, %%ebx; int $0x80; pop %%rbx");
  TRY("sysenter", "sysenter");
}
