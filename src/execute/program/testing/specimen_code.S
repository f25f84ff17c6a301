// The specimen's functions. Each takes up to two arguments, and tells what it found by calling the gate.

#define GATE 0x7dc996b50000
#define HEAP 0x40000000000

  .section .tine.checksum, "a", @progbits
  .skip 64
  .section .note.GNU-stack, "", @progbits
  .text

.macro function name
  .globl \name
  .type \name, @function
\name:
.endm

.macro tell first, second
  mov \first, %rdi
  mov \second, %rsi
  call *gate(%rip)
.endm

.macro only name, instruction:vararg
  function \name
  \instruction
  tell %rax, %rdx
  .size \name, . - \name
.endm

  only Load, mov (%rdi), %rax
  only LoadThreadLocal, mov %fs:(%rdi), %rax
  only LoadAligned, movaps (%rdi), %xmm0
  only Store, mov %rsi, (%rdi)
  only Mark, movb $0xff, %gs:(%rdi)
  only Call, call *%rdi
  only Trap, ud2
  only Breakpoint, int3
  only Halt, hlt
  only ReadClock, rdtsc
  only Xgetbv, xgetbv

function Spin
  jmp Spin

// Tells its arguments, and from then on each answer.
function Echo
  call *gate(%rip)
  mov %rax, %rdi
  jmp Echo

function Cpuid
  mov %edi, %eax
  cpuid
  tell %rbx, %rcx

function StoreX87Environment
  fldpi
  fadds zero(%rip)
  fnstenv 4(%rdi,%rsi,2)
  tell %rax, %rdx

function Syscall
  mov %rdi, %rax
  syscall
function AfterSyscall
  ud2

function OnSyscall
  add %r11, %rax
  tell %rax, %rcx

// Runs the instruction at the first argument, with the number and arguments of a system call taken from the second.
function SyscallAt
  mov %rdi, %r11
  mov %rsi, %rbx
  .irp register, rax, rdi, rsi, rdx, r10, r8, r9
  mov (%rbx), %\register
  add $8, %rbx
  .endr
  call *%r11
  tell %rax, $0

// The immediate hides `int $0x80; ret` from the scan.
function Hidden
  mov $0xc380cd, %eax

// Hides seven bytes of code in an immediate, since the scan lets nothing read the flags that a function begins with.
.macro unseen code
  lea 1f(%rip), %rcx
  lea 2(%rcx), %rcx
  jmp *%rcx
1:
  .byte 0x48, 0xb8
  \code
  nop
.endm

// Fills the registers with ones, and then reads the first argument's address or, if that is 0, calls the gate.
function Soil
  vpcmpeqb %ymm0, %ymm0, %ymm0
  .irp number, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  vmovdqa %ymm0, %ymm\number
  .endr
  fldpi
  push $0x7f80
  ldmxcsr (%rsp)
  .irp register, rax, rbx, rcx, rdx, rsi, rbp, r8, r9, r10, r11, r12, r13, r14, r15
  mov $-1, %\register
  .endr
  std
  test %rdi, %rdi
  jz 1f
  mov (%rdi), %rdi
1:
  call *gate(%rip)
// Writes the registers to the start of the heap, as a RegisterDump.
function Dump
  movabs %rax, HEAP
  movabs $HEAP + 8, %rax
  .irp register, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15
  mov %\register, (%rax)
  lea 8(%rax), %rax
  .endr
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  vmovdqu %ymm\number, (%rax)
  lea 32(%rax), %rax
  .endr
  stmxcsr (%rax)
  unseen "fnstsw 4(%rax); lea 6(%rax), %rdi"
  .irp flag, c, p, z, s, o
  unseen "set\flag (%rdi); lea 1(%rdi), %rdi"
  .endr
  mov %rdi, %rsi
  lodsb
  sub %rdi, %rsi
  mov %sil, (%rdi)
  tell $0, $0

  .section .rodata
zero:
  .quad 0
gate:
  .quad GATE
