# Sealing a task in

A program may be hostile, and a buggy one must still give one answer everywhere. These are separate problems: seccomp
solves the first, and the instruction scan and the way faults are reported solve the second.

## A monitor that is not trusted

Something inside the process must map memory and catch faults. `ptrace` would avoid that, but costs several system calls
a stop, is often forbidden, and would keep gdb out. User namespaces are often forbidden too. So a monitor of about 4 KiB
of code shares the address space with the program, and we assume that the program can jump into it. The filter lets the
monitor do only what is harmless with any arguments: use its two pipes, map the run's arena read-only and its own
scratch file, map a bounded amount of [private memory](sparse-writes.md), unmap, move a mapping, drop its own pages, set its timer,
protect pages or open them again (the arena and the image were opened only to be read, so the kernel refuses for those), return from a signal, set `%fs` and exit. A test jumps to its `syscall` instruction with every
other number. The node copies each report once, and believes it no more than it believes the program.

The monitor decides nothing. Even `cpuid` goes to the node, which costs a round trip, and keeps the table and the
decoder out of freestanding code.

**Dying with the node.** `PR_SET_PDEATHSIG` fires when the spawning *thread* ends, and sandboxes move between threads. A
thread kept only for spawning would work, but would make starts wait for each other. Instead the monitor asks for
`SIGKILL` as the I/O signal of a pipe that the node never writes. The kernel sends it when the node's end closes, even
if the program is spinning.

## The scan

`program/instruction.cc` allows the instruction sets of x86-64-v3 and then takes out what can differ. Anything else is
overwritten with `hlt`, so glibc's unused AVX-512 and TSX code costs nothing. On a fault the node decodes the original
bytes again, so there is no table of patches.

- Zydis files `vpclmulqdq` under AVX, which a test caught. We then decoded 60 million random encodings, and read the
  list of every mnemonic that was let through. That found `dpps` and `dppd`, whose choice of NaN is up to the processor.
- `fnstenv` stores the address of the last x87 instruction, in ways that differ by processor, but `<cfenv>` and libgcc
  need it. Emulating it in the node would mean writing to memory that may not be mapped. So the monitor runs it as if it
  were program code, free to fault, and then overwrites those fields.
- The table says AMD. libgcc 12 reports no features for an unknown vendor, and glibc asks an Intel for its caches in
  loops. We did not measure the alternatives.
- Decoding starts afresh at each function symbol, which also divides the work between threads without changing the
  result. Measured on a program with 1.26 MB of code: loading takes 9 to 15 ms with eight threads and 27 to 29 ms on one
  core, of which the checksum and the other checks are 2 ms.

At first we let code read flags that the manuals leave undefined, since compilers never do. The first run on a second
make of processor showed that it matters: see [two-processors.md](two-processors.md).

## Faults that differ between hosts

- Above 128 TiB, an address is a page fault with five levels of page tables and a protection fault with four. The second
  has no address, and for a jump it is reported at the branch rather than the target. So these reasons name neither.
- A call to the vsyscall page is emulated, trapped or a fault, by kernel option. All become the same bad jump.
- Recent kernels let the two uprobe system calls past seccomp. They cannot harm the host, but a program that tried every
  number would get an answer that depends on the kernel. Syscall user dispatch, where it exists, catches them first.
- A signal from another process, and `SIGBUS` for want of memory, are errors that cost a retry. They never fail a task.

Only the four-level, Intel side of these has been run here; the rest is from the manuals.

## Hostile files

The ELF tables are read by our own hundred lines rather than libelf, to tell a cut file from a foreign one and to bound
the work. Line tables need libdw, in the node's own process. It is kept from opening host files and inflating sections,
and 166,000 randomly damaged files neither crashed nor hung it. That is evidence, not proof; a helper process would be
the next step. Names with many back references are left mangled, since they can grow exponentially.

Our first checksum sat in a section that was not loaded. GNU `strip` keeps such a section, but `llvm-strip` removes it.
