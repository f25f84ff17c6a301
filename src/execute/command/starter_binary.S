// The starter's executable file, carried inside the node: unlike the kernel, it is trusted.
  .section .rodata
  .globl tine_starter_begin, tine_starter_end
tine_starter_begin:
  .incbin STARTER_BINARY
tine_starter_end:

  .section .note.GNU-stack, "", @progbits
