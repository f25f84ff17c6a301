/* The layout of a Tine program: four segments, each starting on a block (abi/layout.h).

   The third holds the runtime's own variables, and those of the libraries that library_state.txt calls private. A child
   inherits them, but a join never merges them. The build fills in that list, and each library's full path: a file of the
   program's may have any name. */

ENTRY(__tine_start_directly)

PHDRS {
  constants PT_LOAD FILEHDR PHDRS FLAGS(4);
  code PT_LOAD FLAGS(5);
  private PT_LOAD FLAGS(6);
  variables PT_LOAD FLAGS(6);
  tls PT_TLS;
  unwind PT_GNU_EH_FRAME;
  stack PT_GNU_STACK FLAGS(6);
}

SECTIONS {
  . = 4M + SIZEOF_HEADERS;
  .tine : { KEEP(*(.tine)) } :constants
  /* Filled in after the link (program/stamp.h). Loaded, or llvm-strip would remove it. */
  .tine.checksum : { QUAD(0) QUAD(0) QUAD(0) QUAD(0) QUAD(0) QUAD(0) QUAD(0) QUAD(0) }
  .tine.command : { KEEP(*(.tine.command)) }
  .note : { *(.note.ABI-tag .note.gnu.build-id) }
  .rela.dyn : { *(.rela.dyn .rela.iplt) }
  .rodata : {
    *(.rodata .rodata.*)
    . = ALIGN(8);
    __tine_models_begin = .;  /* See abi/simulator.h. */
    *(.tine.models)
    __tine_models_end = .;
    __tine_exposed_begin = .;  /* See abi/skipping.h. */
    KEEP(*(.tine.exposed))
    __tine_exposed_end = .;
  }
  /* Nothing is relocated at run time, so these are constant. Only libc writes to its own, while it starts. */
  .data.rel.ro : { *(EXCLUDE_FILE(@libc@:*) .data.rel.ro .data.rel.ro.*) }
  .preinit_array : { KEEP(*(.preinit_array)) *(.tine.preinit_if_used) }
  /* Old compilers make .ctors and .dtors. See old_constructors.h. */
  .init_array : {
    KEEP(*(SORT_BY_INIT_PRIORITY(.init_array.* .ctors.*)))
    KEEP(*(.init_array .ctors))
  }
  .fini_array : {
    KEEP(*(SORT_BY_INIT_PRIORITY(.fini_array.* .dtors.*)))
    KEEP(*(.fini_array .dtors))
  }
  __libc_IO_vtables : { KEEP(*(__libc_IO_vtables)) }
  __libc_atexit : { KEEP(*(__libc_atexit)) }
  __libc_subfreeres : { KEEP(*(__libc_subfreeres)) }
  .gcc_except_table : { *(.gcc_except_table .gcc_except_table.*) }
  .eh_frame_hdr : { *(.eh_frame_hdr) } :constants :unwind
  .eh_frame : { KEEP(*(.eh_frame)) } :constants
  __tine_constants_end = .;

  . = ALIGN(64K);
  .iplt : { *(.iplt) } :code
  .text : {
    @libc@:*(.text .text.* __libc_freeres_fn)
    */lib/tine/libtine_guest.a:*(.text .text.*)
    __tine_library_code_end = .;  /* See guest/namesakes.h. */
    __tine_library_delete_begin = .;
    @libstdcxx@:del_op.o(.text .text.*)
    @libstdcxx@:del_ops.o(.text .text.*)
    __tine_library_delete_end = .;
    *(.text .text.*)
  } :code
  .init : { KEEP(*(SORT_NONE(.init))) }
  .fini : { KEEP(*(SORT_NONE(.fini))) }
  PROVIDE(etext = .);
  PROVIDE(_etext = .);
  PROVIDE(__etext = .);

  . = ALIGN(64K);
  __tine_private_begin = .;
  /* The program's own thread_local variables lie together between the libraries', because only they are merged.
     They come first because libc misplaces them all unless .tdata is aligned for those in .tbss too. */
  .tdata : {
    @libc@:*(.tdata .tdata.*)
    __tine_thread_locals_begin = ABSOLUTE(.);
    *(.tdata .tdata.*)
  } :private :tls
  .tbss : {
    *(EXCLUDE_FILE(@libc@:* @libstdcxx@:*) .tbss)
    *(EXCLUDE_FILE(@libc@:* @libstdcxx@:*) .tbss.*)
    __tine_thread_locals_end = ABSOLUTE(.);
    *(.tbss .tbss.*)
  } :private :tls
  .tine.private.data : {
    @libc@:*(.data.rel.ro .data.rel.ro.*)
    */lib/tine/libtine_guest.a:*(.data .data.*)
    */lib/tine/libtine_support.a:*(.data .data.*)
    /* See guest/profiles.h. */
    */libclang_rt.profile*.a:*(.data .data.* .bss .bss.*)
@private_data@  } :private
  __llvm_prf_cnts : { *(__llvm_prf_cnts) }
  __llvm_prf_bits : { *(__llvm_prf_bits) }
  __llvm_prf_data : { *(__llvm_prf_data) }
  __llvm_prf_vals : { *(__llvm_prf_vals) }
  __llvm_prf_vnds : { *(__llvm_prf_vnds) }
  .got : { *(.got) }
  .got.plt : { *(.got.plt) }
  .tine.private.bss : {
    */lib/tine/libtine_guest.a:*(.bss .bss.* COMMON)
    */lib/tine/libtine_support.a:*(.bss .bss.* COMMON)
    *(.bss.tine.skip)
@private_bss@    /* Two function-local statics, and their guards, which <regex> and <atomic> put in the program's own files. */
    *(.bss._ZZNKSt8__detail11_AnyMatcher* .bss._ZGVZNKSt8__detail11_AnyMatcher*)
    *(.bss._ZZNSt8__detail18__waiter_pool_base* .bss._ZGVZNSt8__detail18__waiter_pool_base*)
    /* Inside, because lld may put a section that this script does not name straight after this one. */
    . = ALIGN(64K);
    __tine_private_end = .;
  }
  . = ALIGN(64K);

  .data : { *(.data .data.* .tm_clone_table .tine.merged) } :variables
  PROVIDE(edata = .);
  PROVIDE(_edata = .);
  PROVIDE(__bss_start = .);
  .bss : { *(.bss .bss.* COMMON __libc_freeres_ptrs) }
  /* With -mcmodel=medium, what is too large to be within 2 GiB of the code. */
  .lrodata : { *(.lrodata .lrodata.*) }
  .ldata : { *(.ldata .ldata.*) }
  .lbss : { *(.lbss .lbss.*) }
  _end = .;
  PROVIDE(end = .);

  ASSERT(_IO_list_all < __tine_private_end && _ZNSt6locale9_S_globalE < __tine_private_end,
         "a Tine program must use the system's own libc.a and libstdc++.a")

  /DISCARD/ : { *(.note.gnu.property .note.stapsdt .stapsdt.base .gnu.warning.*) }
}
