// gdb_setup.py, as bytes in the executable.

  .section .rodata
  .globl tine_gdb_setup_begin, tine_gdb_setup_end
tine_gdb_setup_begin:
  .incbin GDB_SETUP
tine_gdb_setup_end:

  .section .note.GNU-stack, "", @progbits
