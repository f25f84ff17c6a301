// The entry points of abi::Descriptor that C++ cannot express.

        .text

// Both are the outermost frame, at which the unwinder and debuggers stop.
.macro OUTERMOST name, target
        .globl \name
        .type \name, @function
\name:
        .cfi_startproc
        .cfi_undefined rip
        push %rax
        call \target
        ud2
        .cfi_endproc
        .size \name, . - \name
.endm

        OUTERMOST __tine_start_root, __tine_run_root
        OUTERMOST __tine_start_child, __tine_run_child

// The program file's own entry point, for the kernel. See direct_start.cc.
        .globl __tine_start_directly
        .type __tine_start_directly, @function
__tine_start_directly:
        .cfi_startproc
        .cfi_undefined rip
        mov %rsp, %rdi
        sub $16, %rsp
        call __tine_run_directly
        ud2
        .cfi_endproc
        .size __tine_start_directly, . - __tine_start_directly

// void(void* closure, size_t index, void (*run)(void*, size_t)). `tine debug` finds a child's own code from here.
        .globl __tine_call_closure
        .type __tine_call_closure, @function
__tine_call_closure:
        .cfi_startproc
        jmp *%rdx
        .cfi_endproc
        .size __tine_call_closure, . - __tine_call_closure

// Like the kernel, this changes only %rax, %rcx and %r11, and leaves the red zone alone. It saves the vector registers
// one by one, because what xsave writes differs between processors.
        .globl __tine_on_syscall
        .type __tine_on_syscall, @function
__tine_on_syscall:
        .cfi_startproc
        .cfi_def_cfa rsp, 0
        .cfi_register rip, rcx
        lea -128(%rsp), %rsp
        push %rcx
        push %rbp
        mov %rsp, %rbp
        .cfi_def_cfa rbp, 144
        .cfi_offset rip, -136
        .cfi_offset rbp, -144
        .irp register, r9, r8, r10, rdx, rsi, rdi, rax
        push %\register
        .endr
        mov %rsp, %rdi  // A SystemCall.

        sub $512, %rsp
        and $-32, %rsp
        .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
        vmovdqa %ymm\n, 32 * \n(%rsp)
        .endr
        vzeroupper

        call __tine_answer_syscall

        // SSE code runs slowly after upper halves have been loaded, even with zeros. So test whether they are all zero.
        vpxor %xmm0, %xmm0, %xmm0
        .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
        vpor 32 * \n + 16(%rsp), %xmm0, %xmm0
        .endr
        vptest %xmm0, %xmm0
        .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
        vmovdqa 32 * \n(%rsp), %ymm\n
        .endr
        jnz 1f
        vzeroupper
1:
        lea -48(%rbp), %rsp
        .irp register, rdi, rsi, rdx, r10, r8, r9, rbp, rcx
        pop %\register
        .endr
        lea 128(%rsp), %rsp
        .cfi_def_cfa rsp, 0
        .cfi_register rip, rcx
        .cfi_same_value rbp
        xor %r11d, %r11d
        jmp *%rcx
        .cfi_endproc
        .size __tine_on_syscall, . - __tine_on_syscall

// Changes only %r11 and the flags. With no reserve and no grace, the task fails as if its own code had made that call.
        .globl __tine_end_of_slice
        .type __tine_end_of_slice, @function
__tine_end_of_slice:
        .cfi_startproc
        mov __tine_work_in_reserve(%rip), %r11
        or __tine_grant_grace(%rip), %r11
        je __tine_out_of_ticks
        .irp register, rax, rcx
        push %\register
        .cfi_adjust_cfa_offset 8
        .endr
        movabs $0x7fffffffffffffff, %rax  // kEndOfSlice.
        lea 1f(%rip), %rcx
        jmp __tine_on_syscall
1:
        .irp register, rcx, rax
        pop %\register
        .cfi_adjust_cfa_offset -8
        .endr
        ret
        .cfi_endproc
        .size __tine_end_of_slice, . - __tine_end_of_slice

// void(int signal, siginfo_t*, ucontext_t*, handler, Address stack_top). 0 stands for the present stack.
        .globl __tine_call_handler
        .type __tine_call_handler, @function
__tine_call_handler:
        .cfi_startproc
        push %rbp
        mov %rsp, %rbp
        .cfi_def_cfa rbp, 16
        .cfi_offset rbp, -16
        and $-16, %r8
        cmovnz %r8, %rsp
        call *%rcx
        leave
        .cfi_def_cfa rsp, 8
        ret
        .cfi_endproc
        .size __tine_call_handler, . - __tine_call_handler

// See abi/direct_calls.h. Each detour puts the address after its `syscall` in %rcx, and jumps here.
        .section .text.tine_detours, "axR", @progbits
        .type __tine_detours, @function
__tine_detours:
        .cfi_startproc
        .cfi_def_cfa rsp, 0
        .cfi_register rip, rcx
        xor %r11d, %r11d
        jmp __tine_on_syscall
        .fill 8192, 1, 0xcc
        .cfi_endproc
        .size __tine_detours, . - __tine_detours

        .section .note.GNU-stack, "", @progbits
