# No marks where nothing is kept

**The problem.** A test from a list keeps no memory, and neither does a bench that never forks. Yet each store was followed by its [mark](marks.md). Building with `-fno-tine-marks` showed what that cost: from 6% of
the time of our own SoC to 23% of picorv32's. The compiler cannot know how a file will be used, and one program often needs both: a root boots, forks, and then its stores can conflict.

## Options

| Option | Verdict |
|---|---|
| Patch the marks to no-ops | Measured earlier on an AMD host: 1.28 to 1.17 on picorv32, where no marks gave 1.08. The code stays as large |
| Choose at the link, by whether the program can fork | Nothing for `only(...)` or for a boot, and both kinds must still be compiled |
| Two functions, chosen at entry | A frame that began without marks goes on without them after its callee has forked. It may be on a coroutine's stack, so it cannot be found and mended |
| Write-protect the kept places | Results usually share a page with the model, or with the stack that it is on |
| **Two bodies in one function** | Chosen. They share a frame, so the unmarked one can jump into the other after any call. A function has one address, and one entry for the scan and the unwinder |

The choice is a word in the task's own memory, so snapshots, checkpoints and replay needed nothing, and the node does not know of it. Ticks are added before the body is copied, so they are the same in both.

**Under `only(places)`** the word points to those places. A Verilated function stores at constant distances from one or two pointers, so it compares each pointer's reach with them once. That is done if there are eight marks for each pointer.
Other functions, such as a loop over an array, still mark there.

**A timer's handler** can run at any tick. Checking after each would give every marked loop a second way in. Instead, a handler that leaves a fork open fails the task.

## What it gained

Processor time of all Tine's processes over plain clang's, with all builds at once on one core of an Intel Xeon whose 32 cores had a load of 40 to 70. The runs took 2 to 4 s, so start-up is 0.03 to 0.07 of each figure. Two runs each.

| | picorv32 | VeeR EL2 | XuanTie E906 | Our SoC |
|---|---|---|---|---|
| 0.3.0 | 1.40 | 1.16 | 1.25 | 1.17 |
| Two bodies, as first built | 1.15 | 1.11 | 1.16 | 1.09 |
| `-fno-tine-marks`, the bound | 1.08 | 1.08 | 1.11 | 1.10 |

The example's regression, under `only(verdicts)` with a reducer, took 1.08 with default flags and 1.04 with `-fno-tine-marks`.

| Kernel of `bench/stores.cc`, one run | 0.3.0 | Now, under `only(answer)` | Now, under `only()` |
|---|---|---|---|
| Add to each element of 16 MiB | 2.10 | 2.04 | 1.09 |
| Histogram | 2.16 | 2.14 | 1.08 |
| `std::sort` | 1.18 | 1.18 | 1.12 |

## What it cost

| 0.3.0; two bodies | picorv32 | VeeR EL2 | XuanTie E906 | Our SoC |
|---|---|---|---|---|
| The whole build, processor seconds | 21; 23 | 50; 57 | 61; 78 | 35; 40 |
| The program file, MB | 5.1; 5.6 | 9.9; 11.2 | 12.4; 13.9 | 5.7; 6.4 |

Only the code generator sees both bodies. Unoptimised and cold functions, which include Verilator's reset code, have just the marked one. So have those with assembly, `setjmp` or a computed `goto`.

**A wild store among the marks' addresses was caught by its own mark.** Where there is none it now succeeds, as a prebuilt library's does, and as any wild store to the heap does.
It is the same on every run, so rule 13 holds, but such a test no longer fails there. [Faulting it would depend on what is mapped](wild-addresses.md).

## Wrong turns

- **Addresses were handed from one body to the other.** The code generator then could not fold them into their uses, in either body. picorv32's `eval` kept eight fields' addresses in registers and on the stack, and one function of E906 used
  its stack 1,378 times in place of 560. The marked body now computes them again, and that is 563.
- **gdb sets a breakpoint once in each scope,** so it would stop in only one body. The marked one has scopes of its own, each with an empty `using namespace`, since a scope that declares nothing is dropped. Then the variables of inlined calls
  were "optimized out" after a jump between bodies, so they are stated again there.
- **Checking later,** on just the branches that store, since many small functions store only at first use. On a bench of SystemVerilog classes it gave 1.153 against 1.158, within the noise. [The patch](two-bodies-later-checks.patch) is kept.
