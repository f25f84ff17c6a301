// The probe's code, carried inside the command so that the two always match.
  .section .rodata
  .globl tine_probe_begin, tine_probe_end
tine_probe_begin:
  .incbin PROBE_BINARY
tine_probe_end:

  .section .note.GNU-stack, "", @progbits
