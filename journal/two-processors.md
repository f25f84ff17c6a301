# The same program files on Intel and AMD

Everything about the instruction scan was written from the manuals, on one Intel machine. `tests/hash_table.py make`
builds every contract program that needs no input log, the leak hunt, the examples and 20 batches of random programs,
and records their answers; `check` runs the same files elsewhere.

## First run, just before the baseline commit

Intel Xeon (32 cores) against an AMD EPYC (4 cores), both Linux 7.3: **1 of 257 answers differed.** It was
`leaks/undefined_flags`, which reads all five flags after instructions that leave some undefined. The two makers disagree
after `imul`, `div`, `shl` by `%cl` and `andn`, and happen to agree after `bsf` and `tzcnt`.

We had known of this hole and left it, as only assembly can reach it. But inline assembly is ordinary C++ to our users,
and the contract excepts only jumps into the middle of an instruction.

## Options

- Trap those instructions. Impossible: every program is full of them.
- Define the flags, by adding a `test` after each. That moves code, and slows the simulator's inner loop.
- Follow each undefined flag forward, along fall-throughs and direct jumps and calls, until it is replaced. If something
  reads it first, trap the instruction that *made* it. Trapping the reader would be wrong, since another path may bring
  it a good flag. We chose this.

We meant also to treat every `call` as spoiling all flags, to catch a flag that comes back through `ret`. That would trap
honest programs: the code after a call that never returns is some other block, and may well begin by reading flags.

The risk is a false alarm that fails an honest task. Measured: none in the 257 programs but the six intended, and none
in 20 million instructions of other code (LLVM's library, GCC's `cc1plus`, and `tine` itself).

## Second run, at commit 4817bb0

The same Intel Xeon against an AMD EPYC (8 cores, Linux 7.3): **0 of 257 answers differed.**

## Still not caught

An undefined flag carried through a `ret`, an indirect jump, or more than 256 instructions that touch no flags; x87
condition bits after instructions that leave them undefined; and the partial results of `fprem`. Each takes assembly
written for the purpose. If two attempts at a task then disagree, the job aborts, and a replay reports the step.
