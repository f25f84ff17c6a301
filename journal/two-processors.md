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

## Flags that travel (rules version 3)

The forward search stopped at `ret`, at an indirect jump and after 256 instructions. The old build ran
`leaks/undefined_flags_that_travel` to an answer that was the processor's own.

- Trapping every instruction whose undefined flag reaches a `ret` is impossible: `imul; ret` is everywhere.
- Making the search longer is quadratic on a hostile file, and any limit can be met by honest code, such as a reset
  function of thousands of `mov`s.
- So `program/flag_flow.cc` works **backwards from the readers**, which is linear and needs no limit. A compiler never
  carries a flag into or out of a function, so a call after which a flag is live traps, as does a way into a function
  at which one is. It may carry one across a `switch`, so a block that only an indirect jump reaches is taken to follow
  each such jump of its own function.

The trap that we feared is real: in `std::map::at`, clang follows the call that throws with a `js` of another block. So
a call is excused if a jump leads to what follows it and the callee has no `ret`, and our compiler now puts `ud2` after
such calls. A stripped program has no symbols to part its functions, and would have been one function whose every
indirect jump led everywhere; so the unwinder's index gives the bounds too.

Measured: no false alarm in the whole of libc, libm, libstdc++ and libgcc (3.6 MB of code), in `cc1plus` (22 MB), in
LLVM's library (59 MB) or in the Verilator examples. It has a cost: scanning 1.15 MB of code with eight threads took
14 ms where it had taken 5 to 7 (best of nine, twice each, on a busy 32-core Xeon), since the search runs on one.

**The x87's condition bits** could not be treated so: `fetestexcept` reads them after anything at all, and then masks
them. So `fnstsw` runs natively only where a comparison or `fxam` comes before it on every path. Elsewhere it traps, and
the monitor runs it with those bits zero, as it now does `fnstenv`. In libm that leaves `fetestexcept` and its kin, and the
`floorl` family, which trapped at `fnstenv` already. **`fprem`** may stop part of the way, at a point that is up to the
processor. libm's two loops repeat it to the end and stay native; any other traps, and the monitor finishes it.

## Third run, at commit cb9baf4

The first with those rules, and with the programs that were written to test them. The Intel Xeon against an AMD EPYC
(family 26, 4 cores, Linux 7.3), once: **0 of 283 answers differed.** Nor did any of 287, on the same two kinds of machine, at b2ff0e6.

## Still not caught

The scan knows the addresses that the program holds, since the linker lists them, but not those that it works out. By one of those, assembly can still carry an undefined flag to a reader that also
has an honest way in ([K24](bugs/K24-what-the-scan-cannot-see.md)). If two
attempts at a task then disagree, the job aborts, and a replay reports the step. The price of the new rule is that
assembly may not return a result in a flag, even a defined one.
