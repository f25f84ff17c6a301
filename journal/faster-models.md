# What a listed test's own code costs

**The problem.** In the real night, on an AMD host with every hardware thread busy, tests seemed to take 1.09 times their native processor time. On a lone core they took 1.03.

Figures here are from a shared Intel Xeon (model 207) with no hardware counters. The builds that are compared ran at once on one processor. Its other threads were busy with other work.

## Where it went

| One test of the night's SoC, 8 s and 55 MB | Share of native's time |
|---|---|
| The program, with its ticks, checks for marks, allocator and string functions | 101.4% |
| Paging and audits, in the node, the kernel and the monitor | 3.3% |
| Starting the job, which a list pays once, and the node's timers | 1.5% |

Over nine tenths of the program's time is in two functions that have almost no ticks. So counting on a spanning tree, or in a register, was not built: it could gain under 1%.
The paging was [a fill that could not be seen](large-state.md#a-fill-that-cannot-be-seen).

**The 1.09 was not reproduced, and is itself uncertain.** The night scales native times by the mean speed of a sample. An idle tail, where the sample has a core to itself, raises that mean. One night had such a tail, and the other
was disturbed by its host. `make bench-busy-cores` times the ratio directly. It also tries two guesses that this host could not: that threads of one core lose by equal addresses, or by not sharing their code's pages.

## Options for the program

Little was left to remove, so we looked for what the compiler leaves. These are native builds over plain clang's; one to three runs of 2 to 12 s each. Those from the third row on also keep loads narrow, which is most of picorv32's gain.

| | SoC | VeeR EL2 | E902 | picorv32 |
|---|---|---|---|---|
| Keeping conditional moves | 1.00 | 1.01 | 0.99 | 1.00 |
| That, and folding larger branches | 1.00 | 1.02 | 1.01 | 1.00 |
| No vectors | 1.01 | 1.07 | 1.00 | 0.91 |
| **The module is known to be readable** | 0.98 | 0.97 | 0.99 | 0.87 |
| That, and keeping conditional moves | 0.97 | 0.97 | 0.99 | 0.87 |
| Those, and folding larger branches | 0.98 | 1.00 | 1.00 | 0.89 |
| **Signals stay in the module** | 1.01 | 0.99 | 0.97 | 0.85 |
| Both, with conditional moves, and code for speed | 0.97 | 0.92 | 0.97 | 0.85 |

- **Readable.** Verilator passes a plain pointer, so clang may not load a signal that the source might not read.
- **In the module.** Each delayed variable was loaded at the top, copied to the stack, and loaded again. E902's stores to the stack fell from 1,674 to 1,090.
- **Inlining.** Under Verilator's `-Os` each use of a queue or handle is a call, and in Tine a check for marks. Inlining as at `-O2` took the bench of classes from 1.16 to 1.04 times native, for 9% more time to build.
- **Code for speed,** by itself, took VeeR EL2 from 1.03 to 0.98, and left E902 as it was.

**These offset Tine's costs, and do not remove them.** A plain build would gain from them too: with `-O2` on both sides, the bench of classes took 1.22 times native before this work.

**Wrong guesses.** That mispredicted branches could be traded for conditional moves: no design gained. That vectors cost more than they save in such code: VeeR EL2 lost 7% without them.

## Together

All of Tine's processes over native, start-up included, for runs of 5 to 12 s. Medians of three; for picorv32, both runs. E906 was not used in choosing the changes.
The node's timers and checkpoints go by the wall clock, so they weigh more under load.

| Load | | SoC | VeeR EL2 | E906 | Classes | E902 | picorv32 |
|---|---|---|---|---|---|---|---|
| 20 to 70 | 0.4.0 | 1.06 | 1.08 | 1.08 | 1.17 | | |
| | Now | 1.02 | 1.01 | 1.03 | 1.05 | | |
| 190 | 0.4.0 | 1.15 | 1.11 | 1.12 | 1.16 | 1.11 | 1.02; 1.03 |
| | Now | 1.11 | 1.02 | 1.07 | 1.05 | 1.03 | 0.97; 0.99 |

The example's regression took 0.99 and 1.01 with default flags, and 0.94 and 0.96 with `-fno-tine-marks` on its model. So its makefile keeps that flag.

## Not built

- Vectors across a module's instances. The SoC's sixteen multipliers might gain much, but we saw nothing like them in the public designs, so it would only flatter the night.
- Under `only(places)`, comparing each address in a loop with the places before marking it. That should halve the faults of sparse memories and short tests. It would put a branch in every marked loop, and change which wild stores fault.
