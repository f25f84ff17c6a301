// The ways into and out of the probe. Stale registers find their way onto a task's stack, and from there into its
// snapshots. So each is left as it was found, and the task's stack is not used.

#define STACK_BYTES (8 << 20)

  .section .entries, "a"
  .quad Begin, End, Demand, AfterStop, AbandonCall, shared

  .text
.macro way_in name, function
\name:
  mov %rsp, tasks_stack(%rip)
  lea stack_top(%rip), %rsp
  push %rax
  lahf
  seto %al
  .irp register, rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11
  push %\register
  .endr
  call \function
  jmp Leave
.endm

  way_in Begin, OnBegin
  way_in End, OnEnd
  way_in Demand, OnDemand

// It stops if %al is set.
Leave:
  lea AfterStop(%rip), %rcx
  movzbl %al, %eax
  sub %rax, %rcx
  mov %rcx, way_out(%rip)
  .irp register, r11, r10, r9, r8, rdi, rsi, rdx, rcx, rax
  pop %\register
  .endr
  add $0x7f, %al
  sahf
  pop %rax
  mov tasks_stack(%rip), %rsp
  jmp *way_out(%rip)
  int3
AfterStop:
  ret

// uint64_t(first, second, function).
  .globl CallKeepingVectors
CallKeepingVectors:
  .irp register, rbp, rbx, r12, r13, r14, r15
  push %\register
  .endr
  push %rax
  mov %rsp, callers_stack(%rip)
  stmxcsr (%rsp)
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  vmovdqa %ymm\n, vectors + 32 * \n(%rip)
  .endr
  vzeroupper
  call *%rdx
AbandonCall:
  mov callers_stack(%rip), %rsp
  // SSE code runs slowly after upper halves have been loaded, even with zeros.
  vpxor %xmm0, %xmm0, %xmm0
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  vpor vectors + 32 * \n + 16(%rip), %xmm0, %xmm0
  .endr
  vptest %xmm0, %xmm0
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  vmovdqa vectors + 32 * \n(%rip), %ymm\n
  .endr
  jnz 1f
  vzeroupper
1:
  ldmxcsr (%rsp)
  .irp register, rcx, r15, r14, r13, r12, rbx, rbp
  pop %\register
  .endr
  ret

// void(function). It goes below the red zone.
  .globl CallOnTasksStack
CallOnTasksStack:
  push %rbx
  mov %rsp, %rbx
  mov tasks_stack(%rip), %rsp
  sub $128, %rsp
  and $-16, %rsp
  call *%rdi
  mov %rbx, %rsp
  pop %rbx
  ret

  .bss
  .balign 64
  .skip STACK_BYTES
stack_top:
vectors:
  .skip 512
tasks_stack:
  .skip 8
callers_stack:
  .skip 8
way_out:
  .skip 8

  .section .note.GNU-stack, "", @progbits
