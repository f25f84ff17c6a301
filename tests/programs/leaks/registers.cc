// No register holds anything of the host's: at a task's start, or after a system call, a page fault, a fork or a join.
//
// flags: -march=x86-64-v3
// stdout_like: (?s).+

#include <tine/tine.h>
#include <unistd.h>

#include <cstdint>

#include "probe.h"

struct Registers {
  uint64_t general[16];
  char vectors[16][32];
  uint64_t mmx[8];
  uint32_t mxcsr;
};

// Calls `function`, then saves every register as it was left.
[[gnu::naked]] void CallAndSave(Registers*, void (*)()) {
  asm(R"(push %rdi
         call *%rsi
         xchg %rdi, (%rsp)
         popq (%rdi)
         .set slot, 8
         .irp name, rax, rbx, rcx, rdx, rsi, rbp, rsp, r8, r9, r10, r11, r12, r13, r14, r15
         mov %\name, slot(%rdi)
         .set slot, slot + 8
         .endr
         .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
         vmovdqu %ymm\n, 128 + 32 * \n(%rdi)
         .endr
         .irp n, 0, 1, 2, 3, 4, 5, 6, 7
         movq %mm\n, 640 + 8 * \n(%rdi)
         .endr
         emms
         stmxcsr 704(%rdi)
         ret)");
}

volatile char untouched[1 << 20];

void (*const kEvents[])() = {
    [] {},
    [] {
      asm volatile("mov $39, %%eax; syscall" : : : "rax", "rcx", "r11");
    },
    [] {
      asm volatile("xor %%eax, %%eax; cpuid" : : : "rax", "rbx", "rcx", "rdx");
    },
    [] { untouched[500000] = untouched[900000]; },
    [] { write(1, " ", 1); },
    [] { tine::io::random(); },
    [] { (void)tine::fork([] {}); },
    [] { tine::fork([] {
           asm volatile("vpcmpeqd %%ymm9, %%ymm9, %%ymm9; fldpi; fstp %%st" : : : "xmm9");
         }).join(); },
};

void ShowAfterEachEvent(size_t) {
  for (auto event : kEvents) {
    Registers registers = {};
    CallAndSave(&registers, event);
    Show(registers);
  }
  asm volatile("vpcmpeqd %%ymm12, %%ymm12, %%ymm12; fldl2e; fstp %%st" : : : "xmm12");
}

int main() {
  ShowAfterEachEvent(0);
  tine::parallel_for(12, ShowAfterEachEvent, {.keep = tine::only()});
}
