// A debugger replaces the first abi::kHookBytes of each with a jump. See abi/simulator.h.

        .section .text.hooks, "axR", @progbits  // Retained, since --end works without a simulator too.

.macro HOOK name
        .globl \name
        .type \name, @function
        .balign 16
\name:
        .cfi_startproc
        .fill 4, 1, 0x66  // Prefixes. It is all one instruction, so that no checkpoint is taken within it.
        nopw %cs:0x100(%rax, %rax)
        ret
        .cfi_endproc
        .size \name, . - \name
.endm

        HOOK __tine_hook_begin
        HOOK __tine_hook_end

        .section .note.GNU-stack, "", @progbits
