# Stopping at a time, and watching signals

**The problem.** Engineers think in signals and cycles. A conditional watchpoint in gdb took 20 s to reach cycle 10,000 of VeeR, and a waveform needed a second model, which can start from other values.
Whatever looks at each evaluation must run inside the task, and must not change it: a timeout is a logged tick, and a fork's snapshot is hashed with the garbage on its stack.

| Option | Verdict |
|---|---|
| A breakpoint at each evaluation | Not built. A trap is tens of microseconds, and a small model's evaluation a tenth of one |
| The guest runtime compares and samples, when a debugger sets its variables | Not built, though [simulated-time.md](simulated-time.md) planned it. Those variables and the stack that it used are in the snapshot, and its checkpoints would not be the run's. Each saved program would also freeze that day's features |
| The processor's watchpoints | Four words, and a trap for each store, even of the same value. Used only for the last step of `blame` |
| **Our own code, mapped beside the task** | Chosen. The runtime calls two empty functions, and a replay turns them into jumps |

The *probe* has its own stack, and shares its memory with the command. It puts back every register, the flags and the vector state. It calls two kinds of the program's functions, for the time and for
tracing, and puts the tick counter back afterwards. So a checkpoint that such a replay takes is as good as the run's, and gdb starts from it.

## The last evaluation at or before T

Nothing says, as an evaluation ends, that the next is past T. By the time that one begins, the bench has set its inputs.

| Option | |
|---|---|
| Stop as the next begins | Wrong for ports, and for the bench's variables |
| Copy the place at each evaluation | Too slow for a memory, and no use for a place with pointers |
| Count, and replay again | Twice the time. It is what happens when the next row misses |
| **Look at each evaluation that may be the last** | Chosen: those within the longest recent step of time. At most 32 |

A moment is named by its evaluation's number, which the runtime always counts. That is the same from any checkpoint, and goes on across a fork, so a task's past is a row of stretches that starts in its ancestors.
A checkpoint's time is learnt by running from it to the next evaluation, since only the program can say what `sc_time_stamp()` is.

## Every signal of a traced build

A traced model does not hold its wires either: the generated `trace_full` functions work them out. We could have had the replay open Verilator's own file, but that allocates, and changes the task. Or we could
have interpreted those functions. Instead the probe calls them with a made-up buffer whose table of enabled signals is all zeros. Verilator then stores each value and writes nothing, in 5.006 as in 5.052.
Events alone skip that test, so their flags are cleared for the call.

## Figures

A model of two registers, 30 million evaluations, least processor time of four runs on a busy host:

| Release 0.3.0 | With the count and the empty hooks | Replayed with the probe | Watching a signal that is still | One that changes in each cycle |
|---|---|---|---|---|
| 22 ns an evaluation | 25 | 46 | 86 | 108 |

So every run pays 2 or 3 ns an evaluation, though the first two columns differ in other ways too. On so small a model a replay is two to four times slower. On VeeR EL2, at 9 µs an evaluation, `blame` through a whole test
took 400 core-seconds where the test had taken 392. Sixteen idle cores should make that 25 to 30 s; we had none, and waited 154 s. [The manual](../docs/signals.md#how-soon-they-answer) has the other times.

**What the small tests missed.** The first test of ten minutes failed at once, with "a jump to where there is no code". The probe had been the first to read a block, and a fault outside the program's code was taken for a wild jump.
In small models the task had always mapped the block already.

## `diff` of tests that passed

Two PicoRV32 tests of 14 s each, built for tracing, part at cycle 30.4 of 30.8 million. `diff` took 398 s, in silence. A short test that passes keeps no checkpoints, so there was one stretch.
And the command turned each change of each signal into a value of its own before comparing it.

| | Wait | Core-seconds | In the command | In the probe | In the program |
|---|---|---|---|---|---|
| Before (shares from its first 8 s) | 398 s | 395 | 44% | 10% | 44% |
| After, two runs (the second under `perf`) | 97, 114 s | 266, 286 | 5% | 15% | 77% |

The later runs had a load of 120 to 145 on 32 cores, and each sandbox got about 15% of a core. The first was on the same busy host, at another time. An idle host has not been measured.

| Option | Verdict |
|---|---|
| Bisect, or compare only at checkpoints | Wrong: it misses a difference that goes away |
| **Compare the probes' records** | Chosen, and it is the gain in processor time. Equal signals that get the same stores stay equal, so values are compared only at other times. Models with different layouts are compared at each time |
| **Run ahead unwatched, and compare windows behind** | Chosen, and it is the rest of the gain in waiting. It costs one more replay of each test, so it is used only when there are at least four cores for each stretch |
| Replay both to the end first, for their checkpoints | Not built. A difference in cycle 10 would wait for the whole test |
| Replace Verilator's `fullBit` and its kin with bare stores | Not built. They look to be about half of what is left, but a bench that traces calls them too |

`blame` now tries its last two stretches alone. The reason is an earlier measurement on a busy host: a recent change in the real night's chip took 22 to 56 s on 16 cores, and 7 s on 2. That has not been repeated.
On PicoRV32 there was nothing to gain: 0.3 to 0.4 s before and 0.5 s after, each from its own checkpoints. An old change now waits for one more stretch.

## Cheaper watching

The same two PicoRV32 programs, built for tracing, on a busy host. Each is a single run.

| | A million cycles on 2 cores | All 30 million, at a load of 38 |
|---|---|---|
| Two plain replays | 1.0 core-s | About 27 core-s: the tests took 11 and 16 s |
| `diff` of 0.4.0 | 6.0 core-s | 223 core-s, 22.5 s |
| Now | 2.9 core-s | 136 core-s, 21.9 s |

The wait did not change: with cores to spare it is that of running ahead, which is one plain replay. The 100 s above were the load's. Two changes were made together; by `perf`'s shares, the first gained about 2.7 of the 3.1 core-s and the second 0.3.

| Option | Verdict |
|---|---|
| **Verilator's `trace_chg` functions, after the first sample** | Chosen. They compare in line, where `trace_full` makes a call for each signal. They skip what the model's activity flags say is still, but only a bench's own dump clears those. So they are used while all are set, and the probe writes none |
| **A mask of changed words, 64 at a time** | Chosen, in place of copying each 16 words of which one had changed |
| Clear the flags ourselves | Not built. It would spare most falling edges, but the flags are the task's memory, and are in its snapshots |
| Compare only what the model holds | Wrong: it misses a difference that stays in a wire |

Watching all of a traced model is still three times a plain replay: 28% of it is Verilator's functions, 22% the probe, and 14% the command.

**`blame`** is near the plain replay already: 456 core-s for a VeeR test of 441, and 43 s on 16 cores. Its wait is that of the longest stretch. The real night's chip kept 14 checkpoints of 583 s under the budget of 0.4.0,
with a gap of 83 s, and took 108 s. It now gives idle cores to older stretches from the start; that can gain at most the last stretch, and was not timed by itself.

With twice that budget it kept 33, in 367 MB. That run had a load of 150: `blame` took 455 s and 917 core-s, for a test of 663. Over 170 of those were the command's own, probably in checkpoints, which a replay paces by the wall clock.
Its `wave` took 5.5 core-s, of which 5.0 were the last gap; the first run's gap was 1.8 s, and its `wave` 3.2. Only a checkpoint nearer the failure can shorten that.

**A test on a cluster** is what the benchmark lacked. The first one, at a load of 150, kept no checkpoints at all, since its run ended while they were being sent; `peek --end` took 595 s. See [kept-checkpoints.md](kept-checkpoints.md).

## Checks

`tests/debugging/test_signals.py` compares with a plain build's own dump, under both Verilators. By hand, `tine wave` of a whole test was compared with the dump that a traced build wrote for itself:

| Design | Build | Signals in both | Differ |
|---|---|---|---|
| VeeR EL2, 5.052 | Plain | 3,201 | 0 |
| | `--trace` | 56,327, which is all | 0 |
| PicoRV32, 5.006 and 5.052 | Plain | 157 and 122 | 0 |
| | `--trace-fst --trace-structs` | 310 and 278 | 0 |

With `-fno-inline --public-flat-rw`, three of PicoRV32's signals differed at time 0 from the other build's dump. That build really does see a clock edge there: its own dump agrees with ours.
