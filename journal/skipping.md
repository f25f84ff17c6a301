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

## Where it stands

[The manual](../docs/skipping.md#what-it-gains) has the times: 0.72 of Verilator's default build, against a target of 0.40. The prototype had 0.29 to 0.40 on four of these designs, and 0.11 on OpenTitan.
Part of the gap is the base: here the ordinary Tine build takes 0.8 to 1.0 of the default, where the prototype's host gave 0.53 to 0.77. Part is the tables: the runtime's comparing is 22 to 30% of a run. In OpenTitan five large chunks take 28% of the time, and `memset` another 4%; scratch arrays of over 2 KiB, which cannot sleep, are suspected. That was not traced.

It stays off by default, because a busy design is slower. To try next, in order: find what keeps OpenTitan awake; compare inline, or leave out Verilator's copies of registers when their readers are awake anyway;
keep the ordinary function beside its chunks, for when all are busy; a profile.

## Verilator's own tests

These were run from outside the repository with `-ftine-skip-audit=1`, by a driver that reads each test's flags and checks that it finishes with status 0. It does not compare logs. It took the tests that simulate, and whose model has logic. It left out
those that must fail, that use tracing, SystemC, coverage, threads, `--savable` or hierarchy, that are generated, and 60 that import DPI with no source named in their flags.

| Verilator | Passed | Failed under that driver without skipping too | Did not build under it | Wrong, or stopped by the audit |
|---|---|---|---|---|
| 5.006 | 552 | 9 | 2 | 0 |
| 5.052 | 847 | 15 | 3 | 0 |

One found [a crash of the compiler](bugs/H540-a-chunk-without-signals-crashes-the-compiler.md). Ten generated designs agreed with the plain build on both Verilators; CI runs two.
