// The ways into and out of the monitor. See monitor.h. None of them writes to the program's stack.

#include <sys/syscall.h>

#define CLEAN_FLAGS 0x202
#define X87_INCOMPLETE 0x400  // C2.
#define VECTOR_STATE 0xe7  // x87, SSE, AVX and AVX-512, as far as the processor has them.
#define CALLERS_VECTORS 7    // x87, SSE and AVX.
#define CALLERS_REGISTERS 832  // Their offset in a Caller,
#define CALLER_BYTES 896       // and its size.
#define FRAME_BYTES 4096   // The kernel's, for a signal. It takes 3.4 KiB with AVX-512.
#define STACK_BYTES 1024   // What the monitor's own calls take.
#define MOST_NESTED_SIGNALS 6

// From %rdi up to %rcx. It changes %rax too.
.macro wipe
  sub %rdi, %rcx
  xor %eax, %eax
  rep stosb
.endm

// Wipes the signals' stack up to `end`, from as deep as it has been used since it held what lies from `used` on.
.macro wipe_signal_stack used, end
  lea -STACK_BYTES+\used, %rdi
  lea signal_stack(%rip), %rax
  cmpb $0, signals_have_nested(%rip)
  cmovne %rax, %rdi
  lea \end, %rcx
  wipe
.endm

.macro zero registers:vararg
  .irp register, \registers
  mov $0, %\register  // Unlike xor, leaves the flags.
  .endr
.endm

  .section .text.gate, "ax"
Gate:
  mov %rsp, program_stack(%rip)
  .set at, CALLERS_REGISTERS
  .irp register, rbx, rbp, r12, r13, r14, r15, rsp
  mov %\register, control+at(%rip)
  .set at, at + 8
  .endr
  mov $CALLERS_VECTORS, %eax
  xor %edx, %edx
  xsave64 control(%rip)
  lea stack_top(%rip), %rsp
  cld
  call OnGateCall
  test %edx, %edx
  jnz TrapInGate
LeaveGate:
  mov %rax, %rdx
  lea stack(%rip), %rdi
  mov %rsp, %rcx
  wipe
  mov %rdx, %rax
  push return_flags(%rip)
  popfq
  zero ecx, edx, esi, edi, r8d, r9d, r10d, r11d
  mov program_stack(%rip), %rsp
  ret

  .text
  .globl _start, EnterProgram, ReturnToCaller, RawSyscall, ReturnFromSignal, stand_in, return_flags
  .globl ReturnFromSignalEnd, Resume, ResumeWiped, ResumeEnd
  .globl resume_at, signals_have_nested, signal_stack, signal_stack_top
  .globl StoreX87Environment, StoreX87Status, LoadX87Status, Remainder, NearestRemainder, LoadMxcsr
_start:
  lea stack_top(%rip), %rsp
  call Start

EnterProgram:
  lea stack_top(%rip), %rsp
  mov %rdi, %r8
  mov %rcx, %r9
  wipe_signal_stack -FRAME_BYTES+signal_stack_top(%rip), variables_end(%rip)
  mov %r8, %rdi
  mov %rdx, program_entry(%rip)
  mov $VECTOR_STATE, %eax
  xor %edx, %edx
  xrstor64 clean_state(%rip)
  push $CLEAN_FLAGS
  popfq
  mov %r9, %rsp
  zero eax, ebx, ecx, ebp, r8d, r9d, r10d, r11d, r12d, r13d, r14d, r15d
  jmp *program_entry(%rip)

ReturnToCaller:
  lea stack_top(%rip), %rsp
  mov %rdi, %r8
  wipe_signal_stack -FRAME_BYTES+signal_stack_top(%rip), variables_end(%rip)
  mov $CALLERS_VECTORS, %eax
  xor %edx, %edx
  xrstor64 control(%rip)
  .set at, CALLERS_REGISTERS
  .irp register, rbx, rbp, r12, r13, r14, r15, rax
  mov control+at(%rip), %\register
  .set at, at + 8
  .endr
  mov %rax, program_stack(%rip)
  lea control(%rip), %rdi
  lea control+CALLER_BYTES(%rip), %rcx
  wipe
  mov %r8, %rax
  jmp LeaveGate

// With the stack and the preserved registers as the gate found them.
TrapInGate:
  mov program_stack(%rip), %rsp
  lea stack(%rip), %rdi
  lea stack_top(%rip), %rcx
  wipe
  zero ecx, edx, r8d, r9d, r10d, r11d
  ud2

RawSyscall:
  mov %rcx, %r10
  mov 8(%rsp), %rax
  syscall
  ret

ReturnFromSignal:
  wipe_signal_stack 0(%rsp), -8(%rsp)
  mov $SYS_rt_sigreturn, %eax
  syscall
ReturnFromSignalEnd:

// No register or flag is free here, so it cannot be a loop. And `resume_at` has to stay.
Resume:
  .set left, FRAME_BYTES
  .rept FRAME_BYTES / 8
  movq $0, signal_stack_top-left(%rip)
  .set left, left - 8
  .endr
ResumeWiped:
  movb $0, signals_have_nested(%rip)
  jmp *resume_at(%rip)
ResumeEnd:

// Processors differ in what they record of the last x87 instruction and its operand, and in the reserved words.
StoreX87Environment:
  mov %rax, program_rax(%rip)
  mov stand_in(%rip), %rax
  fnstenv (%rax)
  movq $0, 12(%rax)
  movq $0, 20(%rax)
  .irp offset, 2, 6, 10, 26
  movw $0xffff, \offset(%rax)
  .endr
LeaveStandIn:
  mov program_rax(%rip), %rax
  jmp *stand_in+8(%rip)

StoreX87Status:
  mov %rax, program_rax(%rip)
  mov stand_in(%rip), %rax
  fnstsw (%rax)
  jmp LeaveStandIn

LoadX87Status:
  fnstsw %ax
  jmp *stand_in+8(%rip)

// Processors differ in how far one step gets, so take them all. Like the instruction, this leaves the flags alone.
.macro whole_remainder name, step
\name:
  mov %rax, program_rax(%rip)
  mov %rcx, program_rcx(%rip)
1:
  \step
  fnstsw %ax
  mov $X87_INCOMPLETE, %ecx
  pext %ecx, %eax, %ecx
  jrcxz 2f
  jmp 1b
2:
  mov program_rcx(%rip), %rcx
  jmp LeaveStandIn
.endm

  whole_remainder Remainder, fprem
  whole_remainder NearestRemainder, fprem1

// A reserved bit faults, as it does on Intel's processors. AMD's allow bit 17, which then lets misaligned loads pass.
LoadMxcsr:
  mov %rax, program_rax(%rip)
  mov %rcx, program_rcx(%rip)
  mov stand_in(%rip), %rax
  mov (%rax), %ecx
  rorx $16, %ecx, %ecx
  movzwl %cx, %ecx
  jrcxz 1f
  hlt
1:
  ldmxcsr (%rax)
  mov program_rcx(%rip), %rcx
  jmp LeaveStandIn

// An XSAVE area whose header marks every component as initial. Only MXCSR is read from it.
  .section .rodata
  .balign 64
clean_state:
  .skip 24
  .long 0x1f80
  .skip 4096 - 28

  .data
return_flags:
  .quad CLEAN_FLAGS

  .bss
  .balign 64
resume_at:
  .skip 64
signal_stack:
  .skip MOST_NESTED_SIGNALS * (FRAME_BYTES + STACK_BYTES)
signal_stack_top:  // EnterProgram wipes all that follows too.
stack:
  .skip STACK_BYTES
stack_top:
signals_have_nested:
  .skip 8
stand_in:
  .skip 16
program_stack:
  .skip 8
program_entry:
  .skip 8
program_rcx:
  .skip 8
program_rax:
  .skip 8
variables_end:

  .section .note.GNU-stack, "", @progbits
