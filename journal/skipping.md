# Skipping idle logic

## The problem

A night's time is its tests' time, and a perfect scheduler could only tie with GNU parallel. Verilator evaluates all of a clock's logic in every cycle. In a sample of 512 cycles of CoreMark,
the statements whose inputs had changed were 32% of VeeR EL2's work, and 17% of XuanTie C906's.

A prototype rewrote Verilator's text by patterns, planned a whole model at once, and compared each output inline. It covered no outside write but those of coroutines.
A wrong skip is a false verdict on a chip, so the product needed a real reader, and a reason to be right that is not a list of the ways in which a bench can write.

## What was chosen

**Read LLVM's IR, one file at a time.** The pass takes each function of logic as clang made it, before optimisation. A statement ends wherever no value and no edge crosses, which is checked, so
Verilator's style decides only how fine the pieces are. A listed helper is flattened and then proved to touch only its arguments. All else *reaches outside*: it is a barrier for every signal, and keeps its chunk awake.

**Wire at run time, by address.** A chunk comes with the bytes that it reads and writes, and knows nothing of who uses them. The runtime sorts all uses by address, and gives each
chunk a list of 32-byte lines to compare and of flags to set. No file depends on another's plan, so make and ccache need no lock and no hash. Modules with many instances, and several models, need no case of their own.

**Every file testifies.** Each object lists the members whose address it uses other than to read, or to write in a chunk. The runtime compares those before their users may sleep. The pass has no notion of a port, an export or `force`.
A file that gives no such list, or loses track of a pointer to a whole module, exposes everything. The ways that are left are not code: a join, and gdb. Both add one to an epoch, and nothing sleeps until a later evaluation begins.

**The runtime calls the chunks.** It takes the next set bit of a word of flags, so a sleeping chunk costs nothing and has no code on the path. A called function's chunks take the place of the call.
This replaced a test, a branch and two calls into the runtime for each chunk, a copy of each line for each of its writers, and the cases for stale copies, interrupted chunks and small callees.

**Keep the ordinary function beside its chunks.** A trial of 1,024 evaluations counts each chunk's runs. Each cost of comparing is then shared among the sleepers that need it, and one that does not save its share is kept awake.
If the whole would not save a fifth, the ordinary functions run until the next trial.

**On by default from 1,000 signals.** A smaller model has too few chunks to gain, and so keeps the ordinary build's time to compile, and its locals in gdb.

**Ask for the assertion settings once.** Each assertion begins with a call, and so never slept. A function now keeps the answer in a variable. With that, Vortex went from about 0.8 of the ordinary build to 0.7, in runs that were not side by side.

**Check each index.** [Its own entry](indices-that-leave-a-signal.md) says how.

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

So a profile was expected to be worth a fifth to a third more. [It was not](#a-profile).

## What went wrong

- A chunk that had changed an array was first let sleep. One that stores twice to an entry reports a change each time, and the audit stopped VeeR for that. It now runs once more.
- Exceptions left a statement's temporary strings unfreed, since clang's shared clean-up code tied statements together and was dropped. Each call now carries a copy of its own while the function is cut.
- The first build was slower than the ordinary one on VeeR, and 1.7 times slower on E906 under Verilator 5.006. That Verilator leaves hundreds of small functions, each called for many instances, and entering them took 40% of the time.
  A callee's chunks now take the place of its call.
- `VL_DEBUG_IF` leaves empty blocks before the load of `vlSymsp`. That value then tied a whole function into one statement, with no sign but the time.
- A variable whose address went to DPI code was first kept with the chunks' state, which no join merges. It now stays on the stack.
- Comparing through tables was expected to cost three cycles a line. It costs about eight, because the tables do not fit in the first cache, and on C906 it takes nearly as long as the chunks.
- The model of the cost promised 0.71 and 0.54 of the ordinary build for VeeR EL2 and C906. They take 1.17 and 0.85. The share of work that runs was right; but idle logic is cheaper for each instruction than busy logic, and comparing is dearer than was counted.
  Runs that did not share a core differed by up to half, and for a while seemed to confirm the model.
- Charging a chunk for its own lines when choosing what stays awake changed nothing, on three designs.

## Where the time goes

[The manual](../docs/skipping.md#what-it-gains) has the times. The target was 0.40 of Verilator's default build. The figures below are from a shared Intel Xeon (model 207) without hardware counters, on Verilator 5.052.
They are processor times over the ordinary build's, of runs of 5 to 9 s that shared one core, each taken once. VeeR EL2 and C906 run CoreMark, and were used for tuning.

| Change | VeeR EL2, skipping | C906, skipping | VeeR EL2, all awake | C906, all awake | The night's SoC |
|---|---|---|---|---|---|
| A test and two calls for each chunk | 1.03 | | | | |
| The runtime calls the chunks; with all awake, their function does | 0.97 | 0.86 | 1.05 | 1.15 | 1.07 |
| A chunk's body with marks lies apart, in the cold section | 0.94 | 0.82 | 1.03 | 1.10 | 1.06 |
| Comparing is charged less when choosing sleepers | 0.94 | 0.80 | | | |
| The ordinary function is kept | | | 0.99 | | 1.01 |

| Not kept | Result |
|---|---|
| Chunks with no marks at all, as a bound | C906 0.81, and 1.07 all awake. Moving the marked body gave most of it |
| `-Oz` for chunks | C906 0.89 for 0.86 |
| Prefetching a chunk's tables before it runs | VeeR 1.02 for 0.99 |
| A pointer for each few neighbouring signals, so that offsets take one byte | 0 to 3%, and the hot files took 15% longer to compile. It is in the history, as `near_bases.cc` |
| Letting every chunk sleep that can | VeeR 1.16, C906 0.99 |
| Calling the chunks in turn in place of the ordinary function | It builds a quarter faster, but a busy design stayed 1.02 to 1.10. Values that pass between chunks go through memory |

After those changes, BlackParrot took 0.61 of the ordinary build's time, Vortex 0.60, C906 0.79, E906 0.84 and VeeR EL2 0.99. A generated design that is all busy took 0.91 to 0.99, and the night's SoC, which has under 1,000 signals, 1.00.
Building took 1.18 times as long for E906, in a pair run at once. With the near bases it took 1.22 for BlackParrot and 1.16 for Vortex.

**The base is the host's.** Tine's ordinary build of VeeR EL2 had measured 0.80 of g++ `-Os`, where the prototype had 0.51 for clang `-O2`. Run at once here, clang `-O2` takes 0.83 and Tine 0.87 to 0.88, with its start-up.
So no flag, mark or tick is hiding a factor of 1.5. The 0.51 came from runs in turn on another, very busy host, and was not reproduced.

**What is left.** On VeeR EL2, chunks took 60% of the time and the runtime 24%: about 11 cycles for each line compared, 16 for each run and 35 for each segment reached. Between 53% and 67% of the work must run with this grouping.
Even one chunk for each statement would run about half of it, by the samples below. So such a design cannot reach 0.40 by this method. That would need a sleeper to be woken only by what it read on the path that it took, as a register with its enable low is not.

## Large designs, and Verilator's own makefile

OpenTitan and C910 were built only later, beside a generated chip in several styles. A runtime that printed each trial's counts showed which chunks stayed awake, and why. No wrong skip was found.
Each figure below is a processor time over that of the build before the change. The two ran at once on one core, once. A dash means that it was not measured.

| Change | OpenTitan | C910 | VeeR EL2 | The generated chip |
|---|---|---|---|---|
| [Each file of Verilator 5.006 sees the table of modules](bugs/S2250-large-models-hardly-skip-under-debians-verilator.md) | – | – | – | 0.77, and E906 0.63 |
| [A scratch array is compared as a whole](bugs/S2251-a-scratch-array-keeps-its-readers-awake.md) | – | 0.87 | – | – |
| A turn in which all sleeps saves no registers | 0.97 | 1.00 | 0.99 | 0.97 |
| [Tracing only reads](bugs/S2252-tracing-exposes-every-array.md) | – | – | – | 0.85, with `--trace` |
| A trial charges 120 for each turn | 1.00 | – | 1.00 | 0.94 where skipping had not paid, and else 0.98 |

The first makes Verilator 5.006's files as later ones are. The second takes an array from one way of comparing to the other, which small arrays always had. The tracing functions take a constant reference and only dump it.
The other two change no flag and no copy. Eight fresh generated designs agreed with the plain build on both Verilators after the first three changes, and four more after all five.
Half of them had scratch arrays, and were also compiled file by file.

| Not kept | OpenTitan | C910 | VeeR EL2 |
|---|---|---|---|
| Prefetching the next chunk's record, and this one's tables | 1.00 | 0.99 | 1.00 |
| Prefetching the next chunk's code too | 1.00 | 0.98 | 1.00 |
| Charging 20 for a line and 30 for comparing, in place of 8 and 15 | 1.02 | 1.11 | 1.01 |
| Charging 4 and 8, and 10 for a surprise in place of 20 | – | 1.00 | 0.97 |
| Charging 60 for a run and for a surprise | – | 1.01 | 1.01 |

**What is left there.** The runtime takes 40% of OpenTitan's time, a fifth of C910's and half of the generated chip's. It is spread over loads of lines, copies and chunks' records, and no prefetch hid them.
A clock that is gated has segments of its own, often of one tiny chunk, and each costs a turn. Chunks that only wake themselves are about 2% or less of what runs in four real designs.
With `--public-flat-rw`, a chip of 24 units had 847 lines to watch in each evaluation, and skipping never paid. With `<= #1` under `--timing` it did not pay either.

**Building.** A file of logic is compiled twice, as the ordinary functions and as chunks, and its object is 2.1 to 2.3 times as large. In one file of C910, the pass itself took a tenth of the time.
Small designs hide this behind Verilator's library and their other files. Nothing was tried against it, since dropping the ordinary functions makes a busy design slower.

### A second reading

A tester read those five changes, and found no wrong skip and no crash. A new generator made designs of arrays: bits, wide words, structures and two dimensions, with one to three writers on several clocks,
and with writes by DPI exports, `rootp` and delays. It is not in the repository.

- 28 designs on Verilator 5.006 and 39 on 5.052 agreed with plain clang, in each signal but unpacked structures, after each of 8,000 evaluations, and in text. The 37 that were traced agreed in waveforms too.
  Each was built with `-O1 -fno-tine-marks -ftine-skip`, and ran with an audit in every turn, twice with none, and at the default pace. Under 5.006, one or two files that lack the table of modules were compiled alone.
- A planted bug was caught in ten designs of twelve. The other two exposed every signal, for the reason below.
- One design with a class, a virtual interface and `--timing` was built by each Verilator's makefile with no option for skipping. It gave the plain build's text, and on 5.052 its waveform.
- Under 5.006, files of logic compiled alone with `--hierarchical`, `--protect-ids`, `--lib-create`, an odd prefix, and a space in the path. Those were not run.

**One limit is left.** When Verilator 5.006 splits the constructor of the table of modules, as it does with `--output-split-cfuncs 15`, `Vtb__Syms__1.cpp` stores pointers to modules outside a constructor.
Every signal then counts as exposed, with no note. That is right but slower, and the cost was not measured. Six of the 28 were such, and in nine others the constructor was joined again before the build.

## A profile

A sampler in the guest noted which words changed in 512 evaluations, by RTL name. `-ftine-skip-profile=DIR` grouped by the samples under an earlier run's folder. Both are in the history. Each profile was timed on the test that made it, which flatters it.

| | Guessed | With the profile |
|---|---|---|
| VeeR EL2 | 0.94 | 0.90 |
| VeeR EL2, with Verilator's temporaries sampled too | | 0.95 to 1.02 |
| C906, the same chunks' costs | 0.82 | 0.85 to 0.93 |
| C906, a whole cycle in each sample, and smaller chunks | 0.80 | 0.75 |
| BlackParrot, which was not used for tuning | 0.61 | 0.66 |

The runtime already learns which chunks are busy, and much of a model's logic passes through local variables, which no sample sees. A twentieth at best did not pay for a stored format, a way back to the client,
and ticks that must not depend on the grouping. So there is no profile, and a later night is as fast as the first.

## Verilator's own tests

These were run from outside the repository with `-ftine-skip-audit=1`, by a driver that reads each test's flags and checks that it finishes with status 0. It does not compare logs. It took the tests that simulate, and whose model has logic. It left out
those that must fail, that use tracing, SystemC, coverage, threads, `--savable` or hierarchy, that are generated, and 60 that import DPI with no source named in their flags.

| Verilator | Passed | Failed under that driver without skipping too | Did not build under it | Wrong, or stopped by the audit |
|---|---|---|---|---|
| 5.006, with the first runtime | 552 | 9 | 2 | 0 |
| 5.052, with the first runtime | 847 | 15 | 3 | 0 |
| 5.006, a random three fifths | 291 | 28 | 3 | 0 |
| 5.052 | 848 | 55 | 19 | 0 |

The last two rows are of a new driver, which takes slightly other tests. Its main loop misses some time slots, so more fail in both builds. It was restarted three times, and may have lost a few tests then.
The first 259 of 5.052 ran with the near bases still in the compiler.

One found [a crash of the compiler](bugs/H540-a-chunk-without-signals-crashes-the-compiler.md). Ten generated designs agreed with the plain build on both Verilators under the first runtime, and six on 5.006 under this one; CI runs two on both.
