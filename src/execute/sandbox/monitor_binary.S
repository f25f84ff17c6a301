// The monitor's executable file, carried inside the node so that the two always match.
  .section .rodata
  .globl tine_monitor_begin, tine_monitor_end
tine_monitor_begin:
  .incbin MONITOR_BINARY
tine_monitor_end:

  .section .note.GNU-stack, "", @progbits
