ENTRY(_start)
PHDRS {
  code PT_LOAD FLAGS(5);
  data PT_LOAD FLAGS(6);
  stack PT_GNU_STACK FLAGS(6);
}
SECTIONS {
  . = 0x7dc996b50000; /* abi::kGate */
  .text : { KEEP(*(.text.gate)) *(.text .text.*) } :code
  .rodata : { *(.rodata .rodata.*) }
  .data ALIGN(4096) : { *(.data .data.* .got) } :data
  .bss ALIGN(4096) : { *(.bss .bss.*) }
  control = ALIGN(4096); /* Mapped at start. */
}
