# Wild addresses above the task's memory

Six letters of a name overflowed into a pointer, and made an address in the marks. The pager took any fault there for a mark, and
mapped it. An eviction keeps at most one bit of a mark, so an unmarked store there lasted or not according to `--memory`.
That was no rarity: the marks took 56 TiB of the 128, and all of the addresses whose sixth byte is a letter from `D` to `z`.

| Option | Verdict |
|---|---|
| Keep marks exactly, through evictions, so that they act as memory | Repeatable, but a wild store would silently succeed, and every faster design of marks would have to keep the promise |
| Put the marks below 32 TiB, where no text points | The heap would shrink to a quarter, and deep trees already run out of addresses |
| Protection keys | Not on every x86-64-v3 processor |
| **A fault in the marks is a bad access unless the instruction uses `%gs`** | One test in the node, and none in the pager |

So every mark must use `%gs`. The wrappers' `memset` and the masked stores did not. That had also left marks' addresses lying in
registers and on the stack, for an uninitialised pointer to pick up.

**What is left.** An access that does not fault is not seen. That takes the marks of a block that is mapped for writing: 2^20 of the
2^47 addresses for each MiB. We moved them away from what bugs make. With the old offset of 64 TiB less a block, flipping bit 46 of a
good pointer found the marks of the next block, and the monitor began at `0x7c00 << 32`. Now the fifth byte of the marks of the
globals, the stacks and the first 480 GiB of the heap is above 0x7f, which is no ASCII text and no small number. The low 28 bits of
the offset are as they were, for [AMD's sake](overhead.md); we did not measure that again. A host that lets a process read
the kernel's vsyscall page runs no task.

**A store that lands is caught by its mark.** Its mark would lie beyond the address space, so that always faults. We had
missed that this was already a failure, but with another reason than the store's own fault: two answers, by what was mapped. It now aborts
the job, with a message. That is one test on a path that only crashes take, and it knows nothing of the pager.

**A load that lands is still not seen**, nor is an unmarked store. The processor has no page that can be written and not read, and none
that only `%gs` can reach. These are by argument:

| Option | Why not |
|---|---|
| One reason, with no address or place, for every access above the task's memory | It mends only stores, and every smashed pointer would lose its report |
| Run the task again with its marks elsewhere, so that the store faults | The same answer in place of an abort, but again only stores, and the offset becomes a variable in the pager |
| A random offset for each sandbox | A test that aimed at the marks would pass by missing. A random address hits as often as before, and text would start to |
| Check each load in the compiler's pass | It is the hot path, and the libraries have no checks |
| Marks that act as memory | See the first table |

The risk is in proportion to the marks that are mapped, so a design with a bounded log of stores would bound it too.

**One answer, if not the right one.** A load from marks that are mapped gives what the task has marked, on any node. The second answer was the failure on a node that had evicted them.
So a wild fault in the marks of a block that is in use, or near blocks that the task is filling, now aborts the job, as a store that lands does. Elsewhere it is a bad access, as before.

**A wrong turn.** A masked store cannot be volatile. Given the same address in `%gs`, the code generator took the mark for a
later store to the same place, and deleted the program's own store. An existing test caught it. The address now passes through an
empty `asm`.

## Rule 13: one outcome, and not always a fault

All of the above tried to make the access fault, and a load that lands cannot be seen. So rules 11 take the first table's first option: the marks act as memory. Programs of rules 10 keep the old failures.

| What varied | Now |
|---|---|
| A fault in the marks was a bad access, or an abort | It is served like a mark's own. A marked store then always lands, and its mark always faults, which gives the store's address and the old reason |
| The root kept no marks of an evicted block, unless it had children | `EvictedMarks` keeps them: full blocks as ranges, simple masks in memory, and intricate ones as blobs that can be spilled |
| An eviction kept one bit of what an unmarked wild store had left | Lines with any byte but 0 and 0xff are kept whole |
| The monitor's stacks, and the last order | Wiped on every way out |
| The kernel's frame for the last signal | The signal returns to a row of stores that need no register. They wipe it, and jump to the program |
| The tray, and parked slots, which held other tasks' bytes | Closed with `mprotect` while the program runs. So the filter now allows opening a page, which the read-only descriptors make harmless |

We first meant to serve only the marks of memory in use, so that a pointer made of six letters would still fault. But a sandbox keeps marks mapped that a sibling used, or that were mapped ahead, and no
rule that goes by the task alone covers just those. So such a load now gives 0. That is the price, and the first table had refused to pay it.

Seconds of processor time, user and kernel together, in two runs each on a busy host, against a build from just before:

| | Before | First version | Final |
|---|---|---|---|
| `writes prepare` | 4.6 to 4.9 | 5.3 | 4.7 to 4.9 |
| `writes fill` | 5.6 to 6.1 | 6.5 to 6.7 | 6.0 to 6.2 |
| A million `getppid` | 1.6 to 1.8 | 2.3 | 1.8 to 1.9 |
| 100,000 empty tasks | 2.9 to 3.3 | 3.7 to 3.8 | 2.6 to 2.9 |

The first version closed every slot that it parked, though a fill takes most straight back, and wiped 4 KiB whatever the frame's size. The last row shows how noisy the host was.

**What is left** is in [limits.md](../docs/limits.md#ticks-and-wild-addresses). A dump of the whole monitor, after paging on nodes of two sizes and on two cores, differs in at most one word.
