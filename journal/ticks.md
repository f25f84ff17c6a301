# Ticks

A hung test must fail the same way on every run, so no execution may go on for ever without passing a tick.

| Way to go on for ever | Where it ticks |
|---|---|
| A loop that scalar evolution cannot bound, or bounds only by a constant above 2^40 | Its back edges |
| A cycle made with `goto` | The edges that a depth-first search finds going back |
| `longjmp` | Each return from `setjmp` |
| Tail calls | Those that are indirect, to another file, or within a cycle of this file's functions |
| Other recursion | Nowhere: it overflows the stack |

`-fno-finite-loops` stops the optimiser from deleting an endless loop, or assuming that it ends. (On the regression's
model it changed no instruction.) A loop that calls nothing counts in a register. A loop bounded by a variable does not
tick, however large that is at run time. At `-O0` nothing can be proved, so every loop ticks.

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
