# Skipping idle logic

## The problem

A night's time is its tests' time, and a perfect scheduler could only tie with GNU parallel. Verilator evaluates all of a clock's logic in every cycle. In a sample of 512 cycles of CoreMark,
the statements whose inputs had changed were 32% of VeeR EL2's work, and 17% of XuanTie C906's.

A prototype rewrote Verilator's text by patterns, planned a whole model at once, and compared each output inline. It covered no outside write but those of coroutines.
A wrong skip is a false verdict on a chip, so the product needed a real reader, and a reason to be right that is not a list of the ways in which a bench can write.

## What was chosen

**Read LLVM's IR, one file at a time.** The pass takes each function of logic as clang made it, before optimisation. A statement ends wherever no value and no edge crosses, which is checked, so
Verilator's style decides only how fine the pieces are. A listed helper is flattened and then proved to touch only its arguments. All else *reaches outside*: it is a barrier for every signal, and keeps its chunk awake.

**Wire at run time, by address.** A chunk comes with the bytes that it reads and writes, and knows nothing of who uses them. After 32 calls the runtime sorts all uses by address, and gives each
chunk a list of 32-byte lines to compare and of flags to set. No file depends on another's plan, so make and ccache need no lock and no hash. Modules with many instances, and several models, need no case of their own.

**Every file testifies.** Each object lists the members whose address it uses other than to read, or to write in a chunk. Chunks compare those for themselves. The pass has no notion of a port, an export or `force`.
A file that gives no such list, or loses track of a pointer to a whole module, exposes everything. The ways that are left are not code: a join, and gdb. Both add one to an epoch, which wakes everything.

**Keep busy chunks awake.** The runtime counts runs for 1,024 calls, and for the next 32,768 it stops comparing for the sake of chunks whose sleep saved less than it cost. That is only possible because the comparing is in tables.
If all the sleep saves less than all the comparing costs, every chunk stays awake. That took the night's SoC from 1.44 times the ordinary build to 1.27.

**Ask for the assertion settings once.** Each assertion begins with a call, and so never slept. A function now keeps the answer in a variable. With that, Vortex went from about 0.8 of the ordinary build to 0.7, in runs that were not side by side.

## What was weighed and not built

| Option | Why not |
|---|---|
| Compare all of the model with a shadow whenever unknown code has run | The simplest argument for soundness. By estimate it costs 15% of the target time for VeeR and half for a mostly idle chip, at two comparisons a cycle, and Verilator 5.052's loop enters the model about six times |
| Each chunk compares its own inputs, and nothing wakes anything | Sound with no testimony. An idle chunk would cost about a quarter of a busy one. It is what an exposed signal falls back to |
| Plan a whole region across files | Simulated, as below: 0.797 against 0.813 for VeeR, and 0.572 against 0.594 for C906. Not worth a lock and a second parse |

## Grouping

Builds are dear, so the grouping was tuned on a model of the cost: the statements of two designs on Verilator 5.052, their true activity in 512 cycles, and a count of instructions for each run, line, reader and misprediction.
It predicted the share of VeeR's work that ran as 0.575, and the run gave 0.579. The figures are costs over the ordinary build's. No other design was used for tuning.

| Change | VeeR EL2 | C906 |
|---|---|---|
| The prototype's guess: each instance changes in 6% of cycles, independently | 0.854 | 0.678 |
| In 2% | 0.820 | 0.630 |
| And waking is charged 150 instructions, not 60, when choosing what stays awake | 0.802 | 0.607 |
| **And an instance of under 25 signals counts as part of its parent** | **0.708** | **0.544** |
| From the second row: smaller chunks, as if a run cost 40 and not 120 | 0.849 | 0.659 |
| From the second row: a statement goes by what it writes, not what it reads | 1.002 | 0.818 |
| From the second row: siblings share some of their changes | 0.773 | 0.605 |
| The true activity, as a profile would give it | 0.581 | 0.348 |

So a profile is worth a fifth to a third more. It belongs in `ActivityProfile::OfRtlName`.

## What went wrong

- The first build was slower than the ordinary one on VeeR, and 1.7 times slower on E906 under Verilator 5.006. That Verilator leaves hundreds of small functions, each called for many instances, and entering them took 40% of the time.
  A caller now tests all of a small callee's flags with one load.
- `VL_DEBUG_IF` leaves empty blocks before the load of `vlSymsp`. That value then tied a whole function into one statement, with no sign but the time.
- A variable whose address went to DPI code was first kept with the chunks' state, which no join merges. It now stays on the stack.
- Comparing through tables was expected to cost three cycles a line. It costs about eight, because the tables do not fit in the first cache, and on C906 it takes nearly as long as the chunks.
- The model of the cost promised 0.71 and 0.54 of the ordinary build for VeeR EL2 and C906. They take 1.17 and 0.85. The share of work that runs was right; but idle logic is cheaper for each instruction than busy logic, and comparing is dearer than was counted.
  Runs that did not share a core differed by up to half, and for a while seemed to confirm the model.
- Charging a chunk for its own lines when choosing what stays awake changed nothing, on three designs.

## Where the time goes

[The manual](../docs/skipping.md#what-it-gains) has the times. The target was 0.40 of Verilator's default build. The prototype had 0.40 on VeeR EL2, 0.38 on C906 and 0.11 on OpenTitan. It stays off by default, because a busy design is slower.

The host had no hardware counters. So shares are `perf`'s samples of time, and counts come from a copy of the runtime that prints them at each plan. *Work* is the compiler's estimate of instructions, which takes every loop for six turns.
Both designs are from Verilator 5.052. VeeR runs CoreMark, and OpenTitan its AES test, with the fix below. Its counts are from cycles near 240,000, and its shares from the first 250,000.

| In one cycle | VeeR EL2 | OpenTitan |
|---|---|---|
| Work in chunks, if none slept | 91,500 | 1,716,000 |
| Work that runs | 55,000 (60%) | 162,000 (9.5%) |
| Of that, in chunks kept awake as busy | 30,000 | 105,000 |
| Of that, in chunks that reached outside | 50 | 700 |
| Chunks reached; run | 245; 140 | 2,200; 505 |
| Lines of 32 bytes compared after a run | 900 | 3,440 |
| Runs after which that found a change | 40 | 110 |
| Readers visited | 300 | 740 |
| Calls of `before`; lines that they watch | 29; 24 | 149; 143 |

| Share of the time | VeeR EL2 | OpenTitan |
|---|---|---|
| Chunks | 56% | 39% |
| `after`: comparing and waking | 20% | 17% |
| `before` and `enter` | 5% | 11% |
| Verilator's functions: tests of triggers and flags, and calls | 4% | 24% |
| The rest: start-up, the kernel and processes with delays | 16% | 9% |

**VeeR's gap is two factors of about 1.5.** The prototype's base, clang `-O2`, took 0.51 of the default, and Tine's ordinary build took 0.53 there. It takes 0.80 here. So that factor is not in the skipping, nor in the level of optimisation.
The host's load or the test is suspected, and that was not traced. The other is 1.17 of the ordinary build, against the prototype's 0.78. Chunks and the rest alone come to 0.84, and the runtime and its checks add 0.33.
No large chunk is held awake by a call. 60% of the work runs, where the inputs of 32% change, and the difference is the guessed grouping.

**OpenTitan's gap was one fault, and is now mostly overhead.** Nine calls of `VL_ZERO_RESET_W` [kept large loops awake](bugs/B750-wide-functions-never-sleep.md), and exposed their variables. Large scratch arrays, the first suspect, were not the cause.
Now a tenth of the work runs, as the prototype's 0.11 suggests, but over half of the time goes into deciding so. Verilator's functions take about 10 ns for each chunk reached. The one for the clock's edge is 229 KB of code, so misses of the instruction cache are suspected, though a denser layout gained nothing.

| Change | Time, over that before it |
|---|---|
| `VL_ZERO_RESET_W` becomes a fill | OpenTitan 0.73: 62.8 s against 86.1 s for the whole test, once. Only the six files that call it were rebuilt |
| A chunk's shared locals are known to be readable | VeeR 1.00, twice |
| That, and [the module too](bugs/B751-newer-models-are-not-known-to-be-readable.md) | VeeR 0.96 to 0.98, three times. Its ordinary build 0.98, twice |
| Not kept: a flag is expected to be clear, so that the path past sleeping chunks is dense | OpenTitan 1.02, three times, for 60,000 cycles. Only the file with the clock's edge was rebuilt |

Each pair ran at once on one core, and gave the same text. VeeR ran 200,000 cycles. Before these, OpenTitan took 0.55 of the default build, in runs that were apart and had no debug information. So it now takes about 0.40.

### Next, in order of the gain to expect

The gains are bounds or estimates from the tables above.

1. **A profile.** By the model of the cost it is worth a fifth to a third. Two of three runs on VeeR, and four of five on OpenTitan, wake nobody.
2. **Pass over sleeping chunks in bulk:** up to 24% of OpenTitan. The prototype kept a bit for each chunk, tested many with one load, and flattened the calls. Here each costs a test and a branch, and each segment an epoch's test and a count.
3. **Compare less:** up to 20%. A chunk compares 6 or 7 whole lines for each run, at about 13 instructions each, and must wait for its own narrow stores. The prototype compared values that were still in registers.
4. **Keep `before` out of the usual path:** up to 11% of OpenTitan. Clocks that a process drives are exposed, so many chunks of about ten instructions watch one line each. One comparison could serve all the watchers of a line.
5. **Keep the ordinary function beside its chunks,** for when all are busy. That is what would let it be on by default.

## Verilator's own tests

These were run from outside the repository with `-ftine-skip-audit=1`, by a driver that reads each test's flags and checks that it finishes with status 0. It does not compare logs. It took the tests that simulate, and whose model has logic. It left out
those that must fail, that use tracing, SystemC, coverage, threads, `--savable` or hierarchy, that are generated, and 60 that import DPI with no source named in their flags.

| Verilator | Passed | Failed under that driver without skipping too | Did not build under it | Wrong, or stopped by the audit |
|---|---|---|---|---|
| 5.006 | 552 | 9 | 2 | 0 |
| 5.052 | 847 | 15 | 3 | 0 |

One found [a crash of the compiler](bugs/H540-a-chunk-without-signals-crashes-the-compiler.md). Ten generated designs agreed with the plain build on both Verilators; CI runs two.
