ENTRY(OnBegin)
SECTIONS {
  . = 0x3c7d5a300000; /* monitor::kProbe */
  .text : { KEEP(*(.entries)) *(.text .text.* .rodata .rodata.*) }
  .bss ALIGN(64K) : { *(.bss .bss.*) }
  shared = ALIGN(64);
}
