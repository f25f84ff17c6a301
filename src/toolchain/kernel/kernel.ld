ENTRY(_start)
PHDRS {
  code PT_LOAD FLAGS(5);
  data PT_LOAD FLAGS(6);
}
SECTIONS {
  . = 0x7f0100000000; /* abi::command::kKernelAddress */
  .header : { KEEP(*(.header)) } :code
  .text : { *(.text .text.*) }
  .rodata : { *(.rodata .rodata.* .data.rel.ro .data.rel.ro.* .got) }
  .init_array : { *(.init_array .init_array.*) }
  ASSERT(SIZEOF(.init_array) == 0, "nothing runs constructors: make the variable constinit, or a function's")
  .data ALIGN(4096) : {
    kernel_data_begin = .;
    *(.data .data.*)
  } :data
  .per_process ALIGN(4096) (NOLOAD) : {
    per_process_begin = .;
    *(.bss.per_process)
    . = ALIGN(4096);
    per_process_end = .;
  }
  .bss : { *(.bss .bss.*) }
  /DISCARD/ : { *(.eh_frame .gcc_except_table* .note.*) }
}
