# Ticks

A hung test must fail the same way on every run, so no execution may go on for long without counting.

## First: only what might never end

| Way to go on for ever | Where it ticks |
|---|---|
| A loop that scalar evolution cannot bound, or bounds only by a constant above 2^40 | Its back edges |
| A cycle made with `goto` | The edges that a depth-first search finds going back |
| `longjmp` | Each return from `setjmp`, which is known by its name too: under `-fno-builtin` clang does not mark it, and such a cycle ran for ever |
| Tail calls | Those that are indirect, to another file, or within a cycle of this file's functions |
| Other recursion | Nowhere: it overflows the stack |

`-fno-finite-loops` stops the optimiser from deleting an endless loop, or assuming that it ends. (On the regression's
model it changed no instruction.) A loop that calls nothing counts in a register. A loop bounded by a variable did not
tick, however large that was at run time. At `-O0` nothing can be proved, so every loop ticks.

**The cost** was larger than we guessed. Verilator's `eval` is three nested loops that settle the logic, and each usually
turns once or twice: the regression takes 5 ticks a simulated cycle. Measured outside a sandbox, as ratios to plain code,
with all the builds time-sliced on one processor, medians of 8 runs over 4 random link orders:

| Build of the regression | Ratio |
|---|---|
| Marks in the testbench, no ticks | 1.009 |
| Ticks on back edges; tail calls to other files left alone (unsound) | 1.034 |
| **The same, and those tail calls tick** | **1.040** |
| The same, but those tail calls become plain calls | 1.049 |
| As the last, with ticks at the top of each loop | 1.047 |

Wrong guesses:
- That the decrement was the cost. Deleting only the decrements from the model's assembly gained nothing. What costs is
  the extra branches and the changed order of blocks.
- That moving ticks from a loop's top to its back edges would halve it. It made no difference. We kept back edges, so that
  a loop that does not turn does not count.
- That turning tail calls into plain calls would be free, and tidier, since then only loops would tick. It cost more than
  ticking them.

## Then: everything that can be long

"Finite" was the wrong test. `i < size - 1` on an empty list is finite, and so is `memset(p, 0, -1)`. We wrote 42 such bugs
([long_runs.h](../tests/programs/ticks/long_runs.h)), and at `-O2` the first design caught 5. The counter now holds 64ths of a tick.

| Code | What it pays | Why |
|---|---|---|
| A loop with one exit, no calls and a length known at its start | A 64th for each turn, all before it starts | Nothing is added inside, so vector loops are as they were |
| The same, innermost, with at most 64 turns | Nothing | It is no worse than straight code |
| Any other loop | A tick at each turn | With a second way out, its bound says nothing: `i < limit && !done` is often given no real limit |
| A recursive call within a file | A tick | The stack bounds depth, not the number of calls |
| A function that can make two calls to unknown code, or 128 to known, with nothing counted | A 64th for each | Recursion through pointers or other files cannot be seen |
| `memcpy`, `memset`, `qsort` and the like | A 64th for 64 bytes, before; searches pay after | Wrapped at the link, so `std::string` and unmarked code pay too |
| A stream buffer's `underflow`, `uflow` and `overflow`, known by their names | A tick | `>>` and `ignore` loop in the library, and hung on a buffer of the program's that never ended. A tick for every virtual function would slow all models |
| A system call | A tick, and its bytes | The loop may be a library's, as in `cin.ignore` |

Considered and not built: cutting loops into strips, and a second copy of each loop for large bounds. Both would spare loops with an
early exit their tick, but those are not vectorised, and the tick is two instructions on a register.

Instructions executed, counted by cachegrind outside a sandbox, without marks or the library's wrappers, on shortened runs of
`bench/stores.cc` and one test of the regression. The host was too busy for timings.

| Millions | Before | Testing for a borrow | **Testing the sign** |
|---|---|---|---|
| sweep | 26.21 | 26.21 | 26.21 |
| histogram | 40.42 | 40.42 | 40.42 |
| sort | 86.54 | 94.71 | 86.70 |
| tree | 135.42 | 140.49 | 136.93 |
| collatz | 141.58 | 152.23 | 141.58 |
| regression | 135.48 | | 136.14 |

A program of the regression went from about 4,050 ticks to 4,550.

Wrong guesses:
- That scalar evolution's count can be believed. It assumes that nothing overflows, so `for (int i = 0; i != n; i += 2)` "ends" for
  an odd `n`. Unless the test cannot be missed, the loop's preheader now checks that the last turn really meets it.
- That only loops and recursion are exponential. `-O3` unrolled nine nested loops of 50 calls into straight code, and the test hung.
- That `strstr`, `strcmp` and their like need not count, since their string was paid for. A loop that polled 8 MB with one was still
  running after 5 s under a cap of 100,000. They count now, at the price of a second pass for a comparison or a failed search (not timed).
- That the narrow functions were all that mattered. The wide ones, the `strtol` and `strtod` families, and `jn` and `yn` (a step for each order) count too.
  We wrap glibc's inner names for the last two groups: one covers many callers, and a program may have its own `yn`.

## Timed against 4659980

We feared that the new trap for ticks, and [the rule for frees](frees.md), had slowed ordinary tests. This is the processor time of all of `tine run --slots 1`, by the method of
`bench/overhead.py`, in turn with the plain build on one core of a quiet AMD EPYC (family 25). The commits took turns too. Medians and ranges of six; the answers agreed.

| `regression` | 4659980, s | f264ca63, s | 4659980 over plain | f264ca63 over plain |
|---|---|---|---|---|
| `--tests 30 --length 240` | 5.71 (5.55 to 6.29) | 5.40 (5.32 to 5.82) | 1.17 (1.06 to 1.28) | 1.08 (1.03 to 1.19) |
| `--tests 500 --length 12` | 4.32 (4.25 to 4.51) | 4.31 (4.02 to 4.61) | 1.05 (1.04 to 1.10) | 1.00 (0.99 to 1.11) |

No loss shows. The ranges overlap, so no gain is shown either, and the two changes were not timed apart. The target of 1.05 for long tests is still missed.
