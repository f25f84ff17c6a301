# What Tine costs on one core

The target: the regression takes at most 1.05 times the CPU of the same code on plain clang and Unix `fork()`, counting all
of Tine's processes, with a median test of at most 50 ms. `make bench-overhead` measures it. The plain build uses
`bench/plain/tine/tine.h`, and the same `-march` and static linking.

**On a quiet AMD machine we miss the target, at 1.10**, down from 1.27 (see the end). On the Intel machine
that we tuned on, we were at the target, with no margin. All figures here are from that one, a shared
32-core VM with a load of 20 to 120, where the same plain run took from 12 to 20 s of CPU. Taking turns cannot resolve 5%
there, so the benchmark also runs both builds at once on one processor. That repeats to within 1%, but overstates our
timers, which are paid by the wall clock.

| State | Median test, ms | In turn | At once |
|---|---|---|---|
| First measurement | 17 | 1.029 (1.003 to 1.076) | 1.062 (1.054 to 1.066) |
| Longer tests; tail calls tick; a far higher load | 38 | 1.039 (1.029 to 1.148) | 1.114 (1.110 to 1.114) |
| The run's host polls every 100 ms, not 20 | 38 | 1.008 (0.883 to 1.052) | 1.055 (1.053 to 1.061) |
| A lone node's scheduler ticks every 50 ms, not 10 | 49 | 0.920 (0.832 to 1.346) | 1.053 (1.051 to 1.055) |
| The same, with short tests | 2 | 1.018 (0.947 to 1.047) | 1.006 (0.994 to 1.008) |

Medians and ranges of 3 runs. Where it goes, by `perf` and by builds with parts left out: 2 to 4% is the instrumented code
(mostly [ticks](ticks.md)); starting `tine run` takes about 0.1 s; and timers took about 1% of the wall time before they
were slowed. A task costs no more than a `fork()` does, which is why short tests come out better than long ones.

**The ratio depends on the design.** Our first CPU multiplied with Verilog's `*`, and simulated a cycle in about half the
time, mostly in Verilator's scheduling loops. Its instrumented code alone took 1.08 times as long. The cost is a few
nanoseconds a cycle whatever the design, and that design was lighter than any that is worth a regression, so we gave it a
real Booth multiplier. That halved the ratio's excess without making Tine any faster. A design as small as the first
misses the target.

**Store-heavy code**, under `tine run`, from the last run above. Each ratio includes the start-up, about 0.1.

| Kernel (`bench/stores.cc`) | Ticks | Ticks and marks |
|---|---|---|
| Add to each element of 16 KiB | 1.09 | 2.18 |
| Add to each element of 16 MiB | 1.11 | 2.00 |
| Histogram | 1.10 | 1.96 |
| `std::sort` | 1.12 | 1.17 |
| `std::map` of strings | 1.04 | 1.13 |
| Collatz (no stores) | 1.11 | 1.08 |

## On a quiet AMD machine: 1.27, because 64 TiB is a round number

The same benchmark on an idle 32-core EPYC gave 1.27, and marks cost up to 6 times on a store loop. Ticks cost the same as here.

We guessed that an address and its mark, which differ only in bit 46, fight over one entry of AMD's cache way predictor; or
that `%gs`-relative stores are slow there. A few lines of C, outside Tine, tried marks at 64 TiB and 64 KiB lower. They showed
nothing, and we gave the guess up. But that EPYC was of another generation. On the one that had shown the loss:

| ms | No marks | At 64 TiB | 64 KiB lower |
|---|---|---|---|
| Family 26: a sweep of 16 KiB (one run) | 26 | 27 | 26 |
| Family 25: the same (six runs) | 49 to 110 | **736 to 795** | 47 to 49 |
| Family 25: a histogram of 4 KiB | 31 to 58 | **210 to 559** | 31 to 35 |

So the marks moved 64 KiB, in becfff6. On that machine the regression's ratio, for 60 long tests with start-up included,
fell from 1.27 (1.24 to 1.28) to **1.10 (1.06 to 1.14)**, in three runs of each, taking turns. The target is still missed there.
That the way predictor is the cause remains our reading; the effect is measured. The lesson: "AMD EPYC" is not one processor.

## Real RTL: what is left without marks

[Skipping marks](two-bodies.md) left 1.06 to 1.16. This is by `perf`'s timer, with native and Tine at once on one core of an Intel Xeon (model 207) whose 32 cores had a load of 60 to 110. It had no hardware counters.

| Where | How much |
|---|---|
| Starting: mostly storing and hashing the program, with its debug information | 0.1 to 0.2 s a job |
| The node's timers, two thirds of it the audit of a sandbox every 10 ms | 0.8 to 1.2% of the wall time. In one run that was 34 s for 6 s of work, and so 4.6% |
| The program itself: ticks, checks for marks, and the allocator, which takes 1.6 times as long as glibc's | 3 to 4% on VeeR EL2, E906 and our SoC; 7% on E902; 15% on a bench of classes |
| The two calls around each evaluation | 1.6% on picorv32, and 2.9% on the example's CPU |

**Loads that wait.** picorv32 was 15% faster natively without `-march=x86-64-v3`. The code generator had loaded four bytes to get one aligned signal, just after a store to its neighbour, and such a load waits for the store.
The pass now hides that alignment. That took picorv32 from 1.13 to 0.96, in a build that also stopped handing addresses between bodies. The example's CPU had the same load, with a sixth of all its samples, and we
expected as much there. But its time only moved to the next functions, and nothing was gained. The designs built with Verilator 5.052 did not change.

A task that has not forked also leaves `__libc_single_threaded` set, and its `memcpy` skips the marking wrapper. Together they took the bench of classes from 1.16 to 1.15 in the sandbox, in one run each.

| Tried, and not kept | picorv32 | VeeR EL2 | XuanTie E906 | E902 |
|---|---|---|---|---|
| Huge pages for code, natively | | 0% | 0% | |
| Generating code for speed under Verilator's `-Os` | +4% | -4% | 0% | 0% |
| That, and keeping conditional moves | +4% | -5% | 0% | |
| That, with no scheduling of instructions | +4% | -1% | +3% | |
| No vectorising of straight code, natively | 0% | +8% | 0% | |

Auditing less often would gain up to 0.8%, and let a hostile program take more memory before it is seen. We left it.

**Profiles** gained 7% on picorv32 and 10% on VeeR EL2 and E906, trained on other firmware. A plain build would gain from them too; we did not measure that here. Clang's counters were ordinary memory, so children conflicted on them,
or dropped them under `only(...)`. They are now never merged, and each child writes its own file.

A loop that added to a local vector once took 4.4 times as long as on threads, for a call after each load. That went with [the rule for frees](frees.md). In one run it took 1.6 s, against 5.6 at 4659980 and 2.0 on threads.
